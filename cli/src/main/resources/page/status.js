// Names and problems come from users and nodes, so they are only ever set as text.
const POLL_MS = 1000;
const LIST_POLL_MS = 5000;
const HISTORY = 120;
const FORBIDDEN = 403;
const MOST_TABLES = 200;
const RECENT_POLLS = 10;
const DELAYS = {
  position: "Finding the position",
  catching_up: "Waiting for a node to catch up",
  admission: "Waiting for a place",
  owner: "On the way to another node",
  store: "Waiting for the store",
  computing: "Computing",
  pause: "Garbage collection",
  core: "Waiting for a core",
  disk_or_lock: "Waiting for a disk or a lock",
};
const CORE_MODES = ["busy", "disk_wait", "stolen", "idle"];

const byId = (id) => document.getElementById(id);
const number = (value, digits = 0) => value?.toLocaleString("en", { maximumFractionDigits: digits }) ?? "unknown";
const gauges = (status, name) => status.nodes.map((node) => node.gauges[name]).filter((value) => value !== undefined);

function bytes(value) {
  if (value == null) return "unknown";
  const power = Math.min(4, Math.floor(Math.log2(Math.max(1, value)) / 10));
  return `${number(value / 1024 ** power, 1)} ${["B", "KB", "MB", "GB", "TB"][power]}`;
}

const time = (ms) => (ms < 1000 ? `${number(ms, ms < 10 ? 1 : 0)} ms` : `${number(ms / 1000, 1)} s`);
const behind = (seconds) => (seconds == null ? "unknown" : `${number(seconds, 1)} s behind`);
const sum = (values) => values.reduce((total, value) => total + value, 0);
const highest = (values) => (values.length ? Math.max(...values) : null);

// The age of a position jumps at the first commit after a quiet time, but lag grows no faster than the clock.
function appliedLag(status, previous) {
  const age = highest(gauges(status, "applied_age_seconds"));
  if (age == null || previous?.appliedLag == null) return age;
  return Math.min(age, previous.appliedLag + (status.receivedAt - previous.receivedAt) / 1000);
}

function rate(counter, nodes, status, previous) {
  const before = (node) => previous?.nodes.find((old) => old.name === node.name && old.pid === node.pid);
  const growths = nodes.map((node) => node.gauges[counter] - before(node)?.gauges[counter]).filter(Number.isFinite);
  return growths.length ? (sum(growths) * 1000) / (status.receivedAt - previous.receivedAt) : null;
}

const leaders = (status) => status.nodes.filter((node) => node.leader);
const commitRate = (status, previous) => rate("commits_total", leaders(status), status, previous);
const queryRate = (status, previous) => rate("queries_total", status.nodes, status, previous);

const plots = [
  { title: "Commit rate", read: commitRate, show: (value) => `${number(value)} /s` },
  { title: "Lag of live views", read: (status) => status.lag_seconds, show: (value) => `${number(value, 2)} s` },
  { title: "Query rate", read: queryRate, show: (value) => `${number(value)} /s` },
  {
    title: "Query time, p99",
    read: (status) => highest(gauges(status, "query_p99_seconds")),
    show: (value) => time(value * 1000),
  },
].map((plot) => ({ ...plot, values: [] }));

function card(template, title, value, note) {
  const element = byId(template).content.firstElementChild.cloneNode(true);
  element.querySelector("h2").textContent = title;
  element.querySelector("output").textContent = value;
  element.querySelector("small").textContent = note;
  return element;
}

function plotCard(plot, status, previous) {
  const value = plot.read(status, previous);
  if (value != null || plot.values.length) plot.values = [...plot.values, value ?? 0].slice(-HISTORY);
  const peak = Math.max(0, ...plot.values);
  const element = card("plot", plot.title, value == null ? "unknown" : plot.show(value), `peak ${plot.show(peak)}`);
  const points = plot.values.map((each, index) => `${index},${100 - (peak > 0 ? (95 * each) / peak : 0)}`);
  element.querySelector("svg").setAttribute("viewBox", `0 0 ${Math.max(1, points.length - 1)} 101`);
  element.querySelector("polyline").setAttribute("points", points.join(" "));
  return element;
}

const textElement = (tag, text) => Object.assign(document.createElement(tag), { textContent: text });

// The columns after the first `labels` hold figures.
function fillTable(id, labels, headings, rows) {
  const line = (tag, cells) => {
    const row = document.createElement("tr");
    for (const [index, content] of cells.entries()) {
      const cell = row.appendChild(document.createElement(tag));
      cell.append(content);
      if (index >= labels) cell.className = "figure";
    }
    return row;
  };
  byId(id).replaceChildren(line("th", headings), ...rows.map((cells) => line("td", cells)));
}

function showHealth(healthy, problems) {
  Object.assign(byId("health"), {
    textContent: healthy ? "Healthy" : "Not healthy",
    className: healthy ? "good" : "bad",
  });
  byId("problems").replaceChildren(...problems.map((problem) => textElement("li", problem)));
}

function nodeRow(node) {
  const state = textElement(
    "span",
    !node.up ? "no answer" : !node.serving ? "not ready" : node.leader ? "leads" : "serves",
  );
  state.className = node.serving ? "good" : "bad";
  const { maintained_shapes: shapes, process_resident_bytes: memory } = node.gauges;
  return [
    node.name,
    state,
    `${node.host}:${node.port}`,
    node.up ? bytes(memory) : "",
    shapes ? `${number(shapes)} queries` : "",
  ];
}

const percent = (part, whole) => (part != null && whole > 0 ? `${number((100 * part) / whole)}%` : "");

function showDelays(status, earlier) {
  const delays = Object.entries(DELAYS)
    .map(([cause, text]) => [text, rate(`slowest_queries_${cause}_seconds_total`, status.nodes, status, earlier)])
    .filter(([, seconds]) => seconds > 0)
    .sort(([, a], [, b]) => b - a);
  const total = sum(delays.map(([, seconds]) => seconds));
  const bar = (value) => Object.assign(document.createElement("progress"), { max: total, value });
  const rows = delays.map(([text, seconds]) => [text, bar(seconds), percent(seconds, total)]);
  fillTable("delays", 2, rows.length ? ["Cause", "", "Share"] : [], rows);
  byId("delays-note").textContent = `${rows.length ? "Over" : "None in"} the last ten seconds.`;
}

function usageRow(node, status, earlier) {
  const of = (counter) => rate(counter, [node], status, earlier);
  const cores = (mode) => of(`cores_${mode}_seconds_total`);
  const allCores = sum(CORE_MODES.map(cores));
  return [
    node.name,
    number(of("process_cpu_seconds_total"), 1),
    percent(cores("busy"), allCores),
    percent(cores("disk_wait"), allCores),
    percent(of("heap_pause_seconds_total"), 1),
    `${number(of("client_store_requests_total"))} /s`,
  ];
}

function showTime(status, earlier) {
  showDelays(status, earlier);
  const rows = status.nodes.filter((node) => node.up).map((node) => usageRow(node, status, earlier));
  fillTable("usage", 1, ["Node", "Cores used", "Busy", "Disk", "Paused", "Store requests"], rows);
}

function show(status, previous) {
  showHealth(status.healthy, status.problems);
  const stage = (title, value, position, note) =>
    card("position", title, value, [`position ${number(position)}`, note].filter(Boolean).join("\n"));
  const bucket =
    status.store_bytes != null && `${bytes(status.store_bytes)} in ${number(status.store_objects)} objects`;
  const known = (value, text) => (value == null ? "unknown" : text);
  byId("positions").replaceChildren(
    stage(
      "Committed in the source",
      known(status.source_backlog_bytes, `${bytes(status.source_backlog_bytes)} of log held`),
      status.source_position,
    ),
    stage(
      "→ Captured in the store",
      known(status.pending_rows, `${number(status.pending_rows)} rows to apply`),
      status.captured_position,
      bucket,
    ),
    stage("→ Served by live views", behind(status.lag_seconds), status.live_position),
    stage(
      "→ Applied to target tables",
      behind(status.appliedLag),
      status.applied_position,
      status.apply_paused && "apply is paused",
    ),
  );
  byId("plots").replaceChildren(...plots.map((plot) => plotCard(plot, status, previous)));
  fillTable("nodes", 3, ["Node", "State", "Address", "Memory", "Maintains"], status.nodes.map(nodeRow));
}

function showTables(tables) {
  const rows = tables
    .slice(0, MOST_TABLES)
    .map((table) => [
      table.schema,
      table.name,
      number(table.rows),
      bytes(table.bytes),
      table.index_bytes ? bytes(table.index_bytes) : "",
    ]);
  fillTable("tables", 2, ["Schema", "Table", "Rows", "Size", "Indexes"], rows);
  const total = (figure) => sum(tables.map((table) => table[figure]));
  const cut = tables.length > MOST_TABLES ? ` The largest ${MOST_TABLES} are shown.` : "";
  return `${number(tables.length)} in all, with ${number(total("rows"))} rows applied in ${bytes(total("bytes"))}, and ${bytes(total("index_bytes"))} of indexes.${cut}`;
}

function showStatements(statements) {
  const rows = statements.map((statement) => {
    const id = `query${statement.queryid}`;
    const text = Object.assign(document.createElement("details"), { id, open: byId(id)?.open });
    text.append(textElement("summary", statement.query), textElement("small", `queryid ${statement.queryid}`));
    return [text, time(statement.work_ms), number(statement.calls), time(statement.mean_ms), number(statement.errors)];
  });
  fillTable("statements", 1, ["Statement", "Total work", "Calls", "Mean time", "Errors"], rows);
  return rows.length
    ? "Since each query node started. Values and aliases are left out."
    : "None so far on the query nodes that answer.";
}

async function load(path, patienceMs) {
  // A page whose address holds a password may fetch no relative one.
  const address = Object.assign(new URL(path, location.href), { username: "", password: "" });
  const reply = await fetch(address, { signal: AbortSignal.timeout(patienceMs) });
  if (!reply.ok) throw new Error(`${path} answered ${reply.status}`, { cause: reply.status });
  return reply.json();
}

const sleep = (ms) => new Promise((wake) => setTimeout(wake, ms));

async function watchList(id, showList) {
  for (; ; await sleep(LIST_POLL_MS)) {
    const list = await load(id, 30000).catch((error) => (error.cause === FORBIDDEN ? FORBIDDEN : null));
    if (list === FORBIDDEN) {
      byId(`${id}-note`).replaceChildren(Object.assign(textElement("a", "Log in to see them."), { href: "login" }));
      return;
    }
    byId(`${id}-note`).textContent = list ? showList(list) : "No query node answers.";
    byId(id).classList.toggle("stale", !list);
  }
}

async function watchStatus() {
  for (let recent = []; ; await sleep(POLL_MS)) {
    const status = await load("status", 5000).catch((error) =>
      showHealth(false, [`This node does not answer (${error.message}). Every node serves this page.`]),
    );
    for (const id of ["positions", "plots", "delays", "usage", "nodes"]) byId(id).classList.toggle("stale", !status);
    if (status) {
      status.receivedAt = performance.now();
      status.appliedLag = appliedLag(status, recent.at(-1));
      show(status, recent.at(-1));
      showTime(status, recent[0]);
      recent = [...recent, status].slice(-RECENT_POLLS);
    }
  }
}

await Promise.all([watchStatus(), watchList("tables", showTables), watchList("statements", showStatements)]);
