"""SGLang, set up as in docs/sglang.md, finds nothing in the pool after a hit in its own cache.

    sglang_local_hit_hides_pool [control | no-prefix-keys]

One server answers conversations that begin with a system prompt. Another, which has served that system prompt
to someone else, then gets each conversation. It passes if the second restores all their whole pages.
`control` leaves the second server's own cache empty. `no-prefix-keys` keeps the trigger, and turns the
documented setting off.
"""

import subprocess
import sys
import time

import kvtarn
import requests
from serving import LOGS, new_prompt, tiny
from test_sglang_server import Server
from verdict import verdict
from vllm_server import agree

if "no-prefix-keys" in sys.argv:
    popen = subprocess.Popen
    vars(subprocess)["Popen"] = lambda command, **options: popen(
        [str(word).replace('prefix_keys": true', 'prefix_keys": false') for word in command], **options
    )
pool, model = kvtarn.local_pool(), tiny("llama")
first, second = servers = [Server(model, LOGS / f"{name}.log", pool) for name in "ab"]
while not all(server.is_up() for server in servers):
    time.sleep(1)
wanted = restored = 0
for n, length in enumerate([64, 200, 512, 1024, 1100]):
    system = new_prompt(length, f"system {n}")
    prompt = system + new_prompt(2049 - length, f"conversation {n}")
    expected = first.ask(prompt)
    first.ask(new_prompt(9, "gives the save some time"))
    time.sleep(2)
    requests.post(f"{second.url}/flush_cache")
    local = 0 if "control" in sys.argv else length // 64 * 64
    if local:
        second.ask(system + new_prompt(5, "someone else"))
        time.sleep(1)
    answer = second.ask(prompt)
    assert agree(answer, expected)
    print(
        f"system prompt of {length}: {local} tokens were local, "
        f"{answer.cached_tokens - local} of {2048 - local} restored"
    )
    wanted, restored = wanted + 2048 - local, restored + answer.cached_tokens - local
verdict(restored < wanted, f"{restored} of {wanted} saved tokens were restored")
