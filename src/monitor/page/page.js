// Asks for status.json every second, and draws it. The server sends totals; rates are worked out here.
// Names come from the network, so they enter the page only as text, never as markup.

const PERIOD_MS = 1000;
const PATIENCE_MS = 8000;
// Nodes report four times a second, so a rate over less than this would jitter.
const RATE_WINDOW_MS = 2500;
const LEAST_SPAN_MS = 30_000;
const MOST_SPAN_MS = 300_000;
const MOST_TILES = 32;
const MOST_RACKS = 120;

// Text.

const count = (n) => n.toLocaleString("en", { notation: n < 1e5 ? "standard" : "compact", maximumSignificantDigits: n < 1e5 ? 5 : 3 });
const percent = (part) => `${+(100 * part).toFixed(1)}%`;
const rounded = (n) => +n.toPrecision(3);

function scaled(value, step, units) {
  let unit = 0;
  for (; rounded(value) >= 1000 && unit < units.length - 1; unit++) value /= step;
  return `${rounded(value)} ${units[unit]}`;
}
const bytes = (n) => scaled(n, 1024, ["B", "KiB", "MiB", "GiB", "TiB", "PiB"]);
const byteRate = (n) => scaled(n, 1000, ["B/s", "kB/s", "MB/s", "GB/s", "TB/s"]);
const duration = (micros) => scaled(micros, 1000, ["µs", "ms", "s"]);

const byId = (id) => document.getElementById(id);

function make(tag, attributes = {}, ...children) {
  const drawn = ["svg", "line", "path", "rect", "text"].includes(tag);
  const element = drawn ? document.createElementNS(document.querySelector("svg").namespaceURI, tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

// Arithmetic. Null stands for "not known", and leaves a gap in a plot.

const sum = (items, value = (item) => item) => items.reduce((total, item) => total + value(item), 0);
const ratio = (part, whole) => (whole > 0 ? part / whole : null);

// Gives each server `per_s`, the growth of these counters since it was as in `before`, unless it has restarted.
// Returns the pairs that could be compared.
function addRates(servers, before, counters, seconds) {
  const earlier = new Map(before.map((server) => [server.name, server]));
  const pairs = servers.map((server) => [server, earlier.get(server.name)])
    .filter(([server, was]) => was && counters.every((counter) => server[counter] >= was[counter]));
  for (const [server, was] of pairs) {
    server.per_s = Object.fromEntries(counters.map((counter) => [counter, (server[counter] - was[counter]) / seconds]));
  }
  return pairs;
}

// Of what was added to some histograms, each given as [counts now, counts before]. Interpolates in a bucket.
function quantile(fraction, histograms, bounds) {
  const counts = [...bounds, null].map((_, i) => sum(histograms, ([now, before]) => (now[i] ?? 0) - (before[i] ?? 0)));
  if (counts.some((n) => n < 0) || sum(counts) === 0) return null;
  let rank = fraction * sum(counts);
  for (const [i, bound] of bounds.entries()) {
    const floor = bounds[i - 1] ?? 0;
    if (rank <= counts[i]) return floor + ((bound - floor) * rank) / counts[i];
    rank -= counts[i];
  }
  return bounds.at(-1);
}

function measure(pool, before) {
  const seconds = (pool.time_ms - before.time_ms) / 1000;
  const meta = addRates(pool.meta, before.meta, ["hits", "ssd_hits", "lookups"], seconds);
  const nodes = addRates(pool.nodes, before.nodes, ["sent", "received"], seconds);
  const total = (pairs, counter) => sum(pairs, ([server]) => server.per_s[counter]);
  const lookups = meta.map((pair) => pair.map((server) => server.lookup_latency));
  // This one is a sum over the nodes, which means nothing across the restart of one.
  const reads = nodes.length === before.nodes.length ? [[pool.read_latency, before.read_latency]] : [];
  return {
    time_ms: pool.time_ms,
    troubled: pool.problems.length > 0,
    hits: ratio(total(meta, "hits"), total(meta, "lookups")),
    ssd_hits: ratio(total(meta, "ssd_hits"), total(meta, "lookups")),
    sent: total(nodes, "sent"),
    received: total(nodes, "received"),
    read_p99: quantile(0.99, reads, pool.bucket_bounds_us),
    read_p50: quantile(0.5, reads, pool.bucket_bounds_us),
    lookup_p99: quantile(0.99, lookups, pool.bucket_bounds_us),
    lookup_p50: quantile(0.5, lookups, pool.bucket_bounds_us),
  };
}

// Health.

const VERDICTS = {
  healthy: ["good", "The pool is healthy"],
  degraded: ["warn", "Serving, but degraded"],
  "partly down": ["bad", "The pool is partly down"],
  down: ["bad", "The pool is down"],
};

function showVerdict(tone, verdict, remarks) {
  byId("health").className = `card ${tone}`;
  byId("verdict").textContent = verdict;
  byId("problems").replaceChildren(...remarks.map((remark) => make("li", {}, remark)));
  document.title = `${verdict} · kvtarn`;
}

function showHealth(pool) {
  const allWell = "Every shard is led and in sync, every node is up, and every object has its replicas.";
  showVerdict(...VERDICTS[pool.state], pool.problems.length > 0 ? pool.problems : [allWell]);
  const up = pool.nodes.filter((node) => node.state !== "absent");
  const fill = (tier) => {
    const capacity = sum(up, (node) => node[tier]);
    return capacity ? [percent(sum(up, (node) => node[`${tier}_used`]) / capacity), `of ${bytes(capacity)}`] : ["–", "none"];
  };
  const figures = [
    ["Objects", count(pool.objects), `${count(pool.under_replicated)} short of a replica`],
    ["Memory", ...fill("memory")],
    ["SSD", ...fill("ssd")],
    ["Nodes up", count(up.length), `of ${count(pool.nodes.length)}`],
    ["Shards serving", count(pool.shards - pool.unserved_shards), `of ${count(pool.shards)}`],
  ];
  byId("figures").replaceChildren(...figures.map(([name, value, note]) =>
    make("div", {}, make("dt", {}, name), make("dd", {}, value, make("small", {}, note)))));
}

// Plots.

const PLOTS = [
  { title: "Hit rate", format: percent, top: 1, series: { hits: "of lookups", ssd_hits: "on SSD" } },
  { title: "Throughput", format: byteRate, series: { sent: "sent by nodes", received: "received" } },
  { title: "Read latency, at the nodes", format: duration, series: { read_p99: "p99", read_p50: "median" } },
  { title: "Lookup latency, at the leaders", format: duration, series: { lookup_p99: "p99", lookup_p50: "median" } },
];

// The top of an axis, which is at least 1 kB/s or 1 ms.
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(Math.max(value, 1000)));
  return power * [1, 2, 3, 4, 6, 8, 10].find((step) => step * power >= value);
}

// The longest runs of consecutive samples that pass the test.
function runs(samples, test) {
  const found = [[]];
  for (const sample of samples) test(sample) ? found.at(-1).push(sample) : found.push([]);
  return found.filter((run) => run.length > 0);
}

function drawPlot(svg, plot, samples) {
  const names = Object.keys(plot.series);
  const [left, right, bottom] = [54, svg.clientWidth, svg.clientHeight - 18];
  const end = samples.at(-1)?.time_ms ?? 0;
  const span = Math.max(LEAST_SPAN_MS, end - (samples[0]?.time_ms ?? 0));
  const top = plot.top ?? roundUp(Math.max(0, ...samples.flatMap((sample) => names.map((name) => sample[name]))));
  const x = (sample) => right - ((right - left) * (end - sample.time_ms)) / span;
  const y = (value) => bottom - ((bottom - 6) * value) / top;

  svg.replaceChildren(
    make("text", { x: left, y: bottom + 17 }, `${Math.round(span / 1000)} s ago`),
    make("text", { x: right, y: bottom + 17, "text-anchor": "end" }, "now"));
  for (const run of runs(samples, (sample) => sample.troubled)) {
    svg.append(make("rect", { class: "trouble", x: x(run[0]), width: Math.max(1, x(run.at(-1)) - x(run[0])), y: bottom + 2, height: 3 }));
  }
  for (const value of [0, top / 2, top]) {
    svg.append(
      make("line", { x1: left, x2: right, y1: y(value), y2: y(value) }),
      make("text", { x: left - 6, y: y(value) + 3.5, "text-anchor": "end" }, value ? plot.format(value) : "0"));
  }
  for (const [i, name] of names.entries()) {
    for (const run of runs(samples, (sample) => sample[name] !== null)) {
      const curve = `M${run.map((sample) => `${x(sample)} ${y(sample[name])}`).join("L")}h0`;
      svg.append(
        make("path", { class: `area series-${i}`, d: `${curve}V${bottom}H${x(run[0])}Z` }),
        make("path", { class: `curve series-${i}`, d: curve }));
    }
  }
}

function showPlots(samples) {
  const cards = PLOTS.map((plot) => {
    const readings = Object.entries(plot.series).map(([name, label], i) => {
      const value = samples.at(-1)?.[name] ?? null;
      return make("span", { id: name }, make("b", {}, value === null ? "–" : plot.format(value)), make("span", { class: `dot series-${i}` }, label));
    });
    return make("div", { class: "card" }, make("h2", {}, plot.title), make("div", { class: "readings" }, ...readings), make("svg"));
  });
  byId("plots").replaceChildren(...cards);
  cards.forEach((card, i) => drawPlot(card.lastChild, PLOTS[i], samples));
}

// The map: a tile for each of a few nodes, or a cell for each of many, rack by rack.

const NODE_LOOKS = { absent: "absent", "SSD failed": "ailing", slow: "ailing", stuck: "ailing", "cut off": "ailing", attaching: "changing", checking: "changing", draining: "changing" };
const inOrder = new Intl.Collator("en", { numeric: true }).compare;

function describeNode(node) {
  const tier = (name, label) => node[name] > 0 && `${label} ${percent(node[`${name}_used`] / node[name])} of ${bytes(node[name])}`;
  const facts = [`${count(node.replicas)} replicas`, tier("memory", "memory"), tier("ssd", "SSD"), `sending ${byteRate(node.per_s?.sent ?? 0)}`];
  return [`${node.name}: ${node.state}`, node.rack, ...(node.state === "absent" ? [] : facts)].filter(Boolean).join("\n");
}

function chooseShading(nodes) {
  const choice = byId("shading").value;
  if (choice !== "traffic") return { value: (node) => ratio(node[`${choice}_used`], node[choice]) ?? 0, top: 1, format: percent };
  const value = (node) => node.per_s?.sent ?? 0;
  return { value, top: roundUp(nodes.reduce((most, node) => Math.max(most, value(node)), 0)), format: byteRate };
}

// Makes `parent` have one child for each item. Children are kept, so that a tooltip outlasts an update.
function update(parent, items, makeChild, fill) {
  while (parent.childElementCount > items.length) parent.lastChild.remove();
  parent.append(...items.slice(parent.childElementCount).map(makeChild));
  [...parent.children].forEach((child, i) => fill(child, items[i]));
}

function showMap(pool) {
  const nodes = pool.nodes.toSorted((a, b) => inOrder(a.name, b.name));
  const tiles = nodes.length <= MOST_TILES;
  const racks = [...new Set(nodes.map((node) => node.rack))].sort(inOrder);
  const byRack = !tiles && racks.length > 1 && racks.length <= MOST_RACKS;
  const shading = chooseShading(nodes);
  byId("node-count").textContent = count(nodes.length) + (racks.length > 1 ? ` in ${count(racks.length)} racks` : "");
  byId("ramp-top").textContent = shading.format(shading.top);
  byId("legend").hidden = tiles;
  byId("map").className = byRack ? "racks" : "";

  const fillNode = (element, node) => {
    const value = node.state === "absent" ? 0 : shading.value(node);
    element.className = `node ${NODE_LOOKS[node.state] ?? ""}`;
    element.title = describeNode(node);
    element.style.setProperty("--shade", percent(value / shading.top));
    const note = node.state === "up" ? shading.format(value) : node.state;
    element.replaceChildren(...(tiles ? [make("b", {}, node.name), make("small", {}, note)] : []));
  };
  const fillGroup = ({ firstChild: heading, lastChild: grid }, rack) => {
    const members = nodes.filter((node) => !byRack || node.rack === rack);
    const absent = members.filter((node) => node.state === "absent").length;
    heading.hidden = !byRack;
    heading.className = absent ? "bad" : "";
    heading.textContent = (rack || "no rack") + (absent ? ` · ${absent} absent` : "");
    grid.className = tiles ? "tiles" : "cells";
    update(grid, members, () => make("div"), fillNode);
  };
  update(byId("map"), byRack ? racks : [""], () => make("div", {}, make("h3"), make("div")), fillGroup);
}

// The counts are totals since the metadata servers started.
function showTenants(pool) {
  const shown = pool.tenants.length;
  byId("tenant-count").textContent = shown < pool.tenant_count ? `the largest ${shown} of ${count(pool.tenant_count)}` : count(shown);
  byId("tenants").replaceChildren(...pool.tenants.map((tenant) => {
    const hitRate = ratio(tenant.hits, tenant.hits + sum(tenant.misses));
    const age = ratio(tenant.eviction_age_s, tenant.evictions);
    const cells = [tenant.name, count(tenant.objects), bytes(tenant.stored_bytes), count(tenant.hits), hitRate === null ? "–" : percent(hitRate),
      ...tenant.misses.map(count), count(tenant.evictions), age === null ? "–" : duration(age * 1e6)];
    return make("tr", {}, ...cells.map((cell) => make("td", {}, cell)));
  }));
}

function showServers(pool) {
  byId("servers").replaceChildren(...pool.meta.map((server) => {
    const [tone, state] = !server.up ? ["bad", "not answering"] : server.etcd_reachable ? ["good", "up"] : ["warn", "without etcd"];
    const figures = [server.leads, server.in_sync, Math.round(server.per_s?.lookups ?? 0), server.leases, server.failovers];
    return make("tr", {}, make("td", {}, server.name), make("td", {}, server.address), make("td", { class: `dot ${tone}` }, state),
      ...figures.map((figure) => make("td", {}, server.up ? count(figure) : "")));
  }));
}

// Asking.

let recent = []; // Statuses, back to one that is old enough to take rates from.
let samples = [];

function accept(pool) {
  if (pool.time_ms <= recent.at(-1)?.time_ms) [recent, samples] = [[], []]; // Another machine's clock.
  while (pool.time_ms - recent[1]?.time_ms >= RATE_WINDOW_MS) recent.shift();
  if (recent.length > 0) samples.push(measure(pool, recent[0]));
  recent.push(pool);
  samples = samples.filter((sample) => pool.time_ms - sample.time_ms <= MOST_SPAN_MS);

  byId("source").textContent = `as ${pool.server} saw it at ${new Date().toLocaleTimeString("en-GB")}`;
  showHealth(pool);
  showPlots(samples);
  showMap(pool);
  showTenants(pool);
  showServers(pool);
}

function showLogin(shown) {
  byId("login").hidden = !shown;
  document.querySelector("main").hidden = shown;
}

async function refresh() {
  const token = sessionStorage.getItem("token");
  const began = performance.now();
  const response = await fetch("status.json", {
    headers: token ? { Authorization: `Bearer ${encodeBytes(token)}` } : {},
    signal: AbortSignal.timeout(PATIENCE_MS),
  }).catch(() => null);
  showLogin(response?.status === 401);
  if (response?.status === 401) {
    byId("refusal").textContent = token ? "The pool refused that token." : "";
    sessionStorage.removeItem("token");
    return byId("token").focus();
  }
  const pool = response?.ok ? await response.json().catch(() => null) : null;
  setTimeout(refresh, began + PERIOD_MS - performance.now());
  document.querySelector("main").className = pool ? "" : "stale";
  if (pool) return accept(pool);
  showVerdict("bad", "This server does not answer", ["What is shown is out of date. The pool may be well: every metadata server has this page."]);
}

// A header's characters are bytes.
const encodeBytes = (text) => String.fromCharCode(...new TextEncoder().encode(text));

byId("login").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", byId("token").value.trim());
  byId("token").value = "";
  byId("login").hidden = true;
  refresh();
};
byId("shading").onchange = () => recent.length > 0 && showMap(recent.at(-1));
refresh();
