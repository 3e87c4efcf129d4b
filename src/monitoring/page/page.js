"use strict";
// Text from the cluster enters the page only through textContent and attributes, so it stays text.

const REFRESH_INTERVAL_MS = 5000;
// Longer than a node takes to report that the cluster does not answer.
const REQUEST_TIMEOUT_MS = 12000;
// Samples that are further apart have a missing one between them.
const MAX_SAMPLE_GAP_S = 9;
const STATE_SYMBOLS = { up: "", draining: "d", slow: "s", "half-connected": "h", "failed-disk": "f", down: "!", failed: "\u00d7" };
const CHART = { left: 70, right: 1190, top: 12, bottom: 145 };

const getElement = (id) => document.getElementById(id);
const formatCount = (count) => count.toLocaleString("en-US");
function getServerState(server) {
  if (server.health === "failed-disk") return server.health;
  if (server.state !== "up") return server.state;
  if (server.draining) return "draining";
  return server.health === "healthy" ? "up" : server.health;
}

function formatSize(byteCount) {
  const exponent = Math.max(0, Math.floor(Math.log2(byteCount) / 10));
  return `${(byteCount / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"][exponent]}`;
}

function formatDuration(seconds) {
  if (seconds < 120) return `${Math.round(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

function addChild(parent, tag, text = "", attributes = {}) {
  const child = parent.appendChild(document.createElementNS(parent.namespaceURI, tag));
  child.textContent = text;
  for (const [name, value] of Object.entries(attributes)) child.setAttribute(name, value);
  return child;
}

function clearElement(id) {
  getElement(id).replaceChildren();
  return getElement(id);
}

async function fetchJson(url) {
  const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new Error((await response.text()).trim());
  return response.json();
}

function showSummary(text, state) {
  Object.assign(getElement("summary"), { textContent: text, className: state });
}

// Returns [state, text] for each problem, worst first.
function listProblems(status) {
  const countFiles = (state, count, text) => (count > 0 ? [[state, `${formatCount(count)} files ${text}`]] : []);
  const listNames = (state, names, label, advice) => (names.length > 0 ? [[state, `${label}: ${names.join(", ")}. ${advice}`]] : []);
  return [
    ...listNames("failed", status.unavailable_shards, "Metadata shards that do not answer", "Run 'ridge metadata replicas'."),
    ...countFiles("failed", status.lost_file_count, "are lost. Run 'ridge lost list'. Bring their servers back, or run 'ridge lost restore PATH'."),
    ...countFiles("failed", status.unavailable_file_count, "cannot be read until their servers return. Run 'ridge lost list'."),
    ...status.failed_disks.map((disk) => ["failed-disk", `Failed disk ${disk.directory} of ${disk.server}: ${disk.reason}. Replace it.`]),
    ...countFiles("down", status.unplaceable_file_count, "cannot be placed. Add failure domains or free space."),
    ...countFiles("slow", status.failed_save_file_count, "have a failed save. Run 'ridge lost list'. Write them again, or run 'ridge lost dismiss PATH'."),
    ...listNames("down", status.down_servers, "Servers that are down", "Start them, or run 'ridge server fail NODE'."),
    ...listNames("draining", status.maintenance_servers, "Servers in maintenance", "Their rebuild is deferred."),
    ...listNames("down", status.down_meta_nodes, "Metadata nodes that are down", "Start them."),
    ...listNames("failed", status.full_meta_nodes, "Full metadata disks", "New files are refused."),
    ...listNames("slow", status.low_space_meta_nodes, "Metadata nodes that are low on disk space", "Delete files, or enlarge their disks."),
    ...listNames("slow", status.slow_servers, "Slow servers", "Run 'ridge server list --targets'."),
    ...listNames("half-connected", status.half_connected_servers, "Half-connected servers", "Check their network."),
    ...listNames("draining", status.failed_servers, "Failed servers", "Their blobs are rebuilt on other servers."),
  ];
}

function showSource(overview) {
  const source = clearElement("source");
  addChild(source, "span", `Data from ${new Date(1000 * overview.time_s).toLocaleString()}. This page on each metadata node:`);
  for (const node of overview.meta_nodes) {
    addChild(source, "a", `${node.name} ${node.http_address}`, { href: `http://${node.http_address}/` });
  }
}

function showStatus(status) {
  const problems = listProblems(status);
  const problemList = clearElement("problems");
  for (const [state, text] of problems) addChild(problemList, "li", text, { class: state });
  const hasUnreadableFiles = status.lost_file_count + status.unavailable_file_count + status.unavailable_shards.length > 0;
  const hasRisk = status.unprotected_file_count + status.degraded_file_count + status.failed_disks.length +
    status.down_servers.length + status.down_meta_nodes.length + status.low_space_meta_nodes.length > 0 || status.counts_are_lower_bounds;
  showSummary(status.summary, hasUnreadableFiles ? "failed" : hasRisk ? "down" : "up");
  // An empty queue gives no estimate for files that wait for a server, or that have no redundancy.
  const isStalled = status.resync_time_left_s === 0 && status.unprotected_file_count > 0;
  const timeLeft = status.resync_time_left_s === null || isStalled ? "unknown" : formatDuration(status.resync_time_left_s);
  const formatFileCount = (count) => {
    if (!status.counts_are_lower_bounds) return formatCount(count);
    return count > 0 ? `at least ${formatCount(count)}` : "unknown";
  };
  const progress = status.unplaceable_file_count > 0 ? `${formatCount(status.unplaceable_file_count)} cannot be placed` : `time left: ${timeLeft}`;
  const figures = [
    ["Unprotected files", formatFileCount(status.unprotected_file_count),
      `${formatSize(status.unprotected_bytes)}, oldest ${formatDuration(status.oldest_queued_age_s)}`],
    ["Resync", status.resync_paused ? "paused" : `${formatSize(status.resync_bytes_per_second)}/s`, progress],
    ["Degraded files", formatFileCount(status.degraded_file_count), `${formatCount(status.repairing_file_count)} in repair`],
    ["Lost files", formatFileCount(status.lost_file_count), `unavailable: ${formatFileCount(status.unavailable_file_count)}`],
    ["Metadata nodes down", status.down_meta_nodes.length, status.down_meta_nodes.join(", ")],
    ["Stored", formatSize(status.stored_bytes), `${formatSize(status.available_bytes)} available`],
    ...(status.pools.length > 1 ? status.pools : []).map((pool) =>
      [`Pool ${pool.name}`, formatSize(pool.stored_bytes), `${formatSize(pool.available_bytes)} available`]),
  ];
  const list = clearElement("figures");
  for (const [label, ...values] of figures) {
    const item = addChild(list, "div");
    addChild(item, "dt", label);
    for (const value of values) addChild(item, "dd", value);
  }
}

// Each sample is [time in seconds, unprotected files, unprotected bytes].
function showBacklog(samples, endTime) {
  const chart = clearElement("backlog");
  if (samples.length === 0) return;
  const startTime = Math.min(samples[0][0], endTime - 60);
  const maxCount = 2 * Math.ceil(Math.max(1, ...samples.map((sample) => sample[1])) / 2);
  const getX = (time) => CHART.left + ((time - startTime) / (endTime - startTime)) * (CHART.right - CHART.left);
  const getY = (count) => CHART.bottom - (count / maxCount) * (CHART.bottom - CHART.top);
  for (const [fraction, anchor] of [[0, "start"], [0.5, "middle"], [1, "end"]]) {
    const y = getY(fraction * maxCount);
    const time = startTime + fraction * (endTime - startTime);
    addChild(chart, "line", "", { x1: CHART.left, x2: CHART.right, y1: y, y2: y });
    addChild(chart, "text", formatCount(fraction * maxCount), { x: CHART.left - 6, y: y + 4, "text-anchor": "end" });
    addChild(chart, "text", new Date(1000 * time).toLocaleTimeString(), { x: getX(time), y: CHART.bottom + 18, "text-anchor": anchor });
  }
  const segments = [];
  samples.forEach(([time, count], index) => {
    if (index === 0 || time - samples[index - 1][0] > MAX_SAMPLE_GAP_S) segments.push([]);
    segments.at(-1).push([getX(time), getY(count)]);
  });
  for (const segment of segments) {
    // The repeated point makes a single sample visible.
    const points = [segment[0], ...segment].join(" ");
    addChild(chart, "polygon", "", { points: `${segment[0][0]},${CHART.bottom} ${points} ${segment.at(-1)[0]},${CHART.bottom}` });
    addChild(chart, "polyline", "", { points });
  }
}

function showServerDetails(name, text) {
  getElement("server-details").dataset.name = name;
  getElement("server-details").textContent = text;
}

// Cells are kept between refreshes, so that the keyboard focus stays.
function showServers(servers, holderNames) {
  const map = getElement("servers");
  servers.sort((left, right) => left.name.localeCompare(right.name, "en", { numeric: true }));
  while (map.children.length > servers.length) map.lastChild.remove();
  const selectedName = getElement("server-details").dataset.name;
  if (selectedName) showServerDetails(selectedName, `${selectedName} is not listed.`);
  servers.forEach((server, index) => {
    const state = getServerState(server);
    const cell = map.children[index] ?? addChild(map, "button");
    cell.textContent = STATE_SYMBOLS[state];
    cell.className = holderNames.has(server.name) ? `${state} holder` : state;
    cell.ariaLabel = cell.title = `${server.name} in ${server.failure_domain}: ${state}, ` +
      `${formatSize(server.stored_bytes)} of ${formatSize(server.capacity_bytes)}, ${formatCount(server.blob_count)} blobs, ` +
      `pool ${server.pool}, placement group ${server.placement_group}`;
    cell.style.setProperty("--fill", `${(100 * server.stored_bytes) / (server.capacity_bytes || 1)}%`);
    cell.onfocus = cell.onmouseenter = () => showServerDetails(server.name, cell.title);
    if (server.name === selectedName) showServerDetails(server.name, cell.title);
  });
  const legend = clearElement("legend");
  for (const state of Object.keys(STATE_SYMBOLS)) {
    addChild(legend, "span", `${servers.filter((server) => getServerState(server) === state).length} ${state}`, { class: state });
  }
}

// Returns the names of the file's servers. The query is passed on as it is, so a path keeps bytes that are not UTF-8.
async function showLayout(path) {
  let layout;
  try {
    layout = await fetchJson(`api/layout${location.search}`);
  } catch (error) {
    getElement("file").textContent = `${path}: ${error.message}`;
    clearElement("mirrors");
    return [];
  }
  const protection = layout.lost ? "lost" : layout.unavailable_ranges ? "unavailable" : layout.protected ? "protected" : "unprotected";
  getElement("file").textContent = `${layout.path}: ${formatSize(layout.size)}, generation ${layout.data_generation}, ` +
    `${protection}, fault tolerance ${layout.fault_tolerance}. Its servers are outlined above.`;
  const table = clearElement("mirrors");
  const header = addChild(table, "tr");
  for (const label of ["Mirror", "Kind", "State", "Generation", "Servers", "Pool"]) addChild(header, "th", label);
  for (const mirror of layout.mirrors) {
    const kind = mirror.kind === "data" ? "data" : `parity ${mirror.k}+${mirror.p} of ${mirror.source_mirror_id}`;
    const state = [mirror.state, ...mirror.flags, ...(mirror.degraded ? ["degraded"] : [])].join(", ");
    const row = addChild(table, "tr");
    for (const value of [mirror.id, kind, state, mirror.generation, mirror.servers.join(" "), mirror.pool]) addChild(row, "td", value);
  }
  return layout.mirrors.flatMap((mirror) => mirror.servers);
}

function showOutdated(reason) {
  document.body.className = "outdated";
  showSummary(`The status is unknown, and the figures below are out of date: ${reason}`, "failed");
}

let outdatedTimer;

async function refreshPage(path) {
  try {
    const [overview, history, holderNames] =
      await Promise.all([fetchJson("api/overview"), fetchJson("api/history"), path ? showLayout(path) : []]);
    const { status, time_s: time } = overview;
    showSource(overview);
    showStatus(status);
    // The chart ends with the figure of the tile.
    const latestSamples = status.counts_are_lower_bounds ? [] : [[time, status.unprotected_file_count]];
    showBacklog([...history.filter((sample) => sample[0] < time), ...latestSamples], time);
    showServers(overview.servers, new Set(holderNames));
    document.body.className = "";
    clearTimeout(outdatedTimer);
    outdatedTimer = setTimeout(showOutdated, REQUEST_TIMEOUT_MS, `no answer for ${REQUEST_TIMEOUT_MS / 1000} s`);
  } catch (error) {
    clearTimeout(outdatedTimer);
    showOutdated(error.message);
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS, path);
}

const selectedPath = new URLSearchParams(location.search).get("path") ?? "";
const pathInput = Object.assign(document.querySelector("input"), { value: selectedPath });
// The field drops line breaks and bytes that are not UTF-8, so its unchanged text may name another file.
const displayedPath = pathInput.value;
pathInput.form.onsubmit = () => pathInput.value !== displayedPath;
refreshPage(selectedPath);
