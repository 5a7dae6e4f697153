import json,sys,os
for f in sys.argv[1:]:
    try: r=json.load(open(f))
    except Exception as e: print(f,'ERR'); continue
    l=r['lost_hits']; h=r['hit_rate']; t=r['hit_rate_largest_tenth']
    g=lambda x: '%.2f'%x if not isinstance(x,str) else x
    print(os.path.basename(f)[:-5],'m',g(r['mean_over_perfect']),'p',g(r['p99_over_link_limit']),'s',g(r['shortest_quarter_slowdown']['p50']),
     'ref %.1f'%(100*r['puts']['refused_share']),'gap %.1f/%.1f'%(100*(h['ideal_lru']-h['bytes']),100*(t['ideal_lru']-t['bytes'])),
     ' '.join('%s%.1f/%.1f'%(k[:2],100*v,100*r.get('lost_hits_largest_tenth',l)[k]) for k,v in l.items() if abs(v)>.0005),'pub',r['puts'].get('publish_p50_ms'),'u %.2f'%r['links']['used_in'],'f %.2f'%r['fill']['median'],'cpu %.1f %.2f'%(r['cpu_s_per_gb']['total'],r['harness']['cores_busy_share']), 'amp %.2f'%r['bytes_per_byte_published']['on_links'], *(['surge',r['surge']['useful_share_of_links']] if 'surge' in r else []))
