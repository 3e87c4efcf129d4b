"use strict";
// Text from the cluster enters the page only through textContent and attributes, so it stays text.

const REFRESH_INTERVAL_MS = 5000;
const STATE_SYMBOLS = { up: "", draining: "d", slow: "s", "half-connected": "h", down: "!", failed: "\u00d7" };
const CHART = { left: 70, right: 1190, top: 12, bottom: 145 };

const getElement = (id) => document.getElementById(id);
const formatCount = (count) => count.toLocaleString("en-US");
function getServerState(server) {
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
  const response = await fetch(url);
  if (!response.ok) throw new Error((await response.text()).trim());
  return response.json();
}

function showSummary(text, state) {
  Object.assign(getElement("summary"), { textContent: text, className: state });
}

function showStatus(status) {
  const hasUnreadableFiles = status.lost_file_count + status.unavailable_file_count > 0;
  const hasRisk = status.unprotected_file_count + status.degraded_file_count > 0;
  showSummary(status.summary, hasUnreadableFiles ? "failed" : hasRisk ? "down" : "up");
  const timeLeft = status.resync_time_left_s === null ? "unknown" : formatDuration(status.resync_time_left_s);
  const figures = [
    ["Unprotected files", formatCount(status.unprotected_file_count),
      `${formatSize(status.unprotected_bytes)}, oldest ${formatDuration(status.oldest_queued_age_s)}`],
    ["Resync", status.resync_paused ? "paused" : `${formatSize(status.resync_bytes_per_second)}/s`, `time left: ${timeLeft}`],
    ["Degraded files", formatCount(status.degraded_file_count), `${formatCount(status.repairing_file_count)} in repair`],
    ["Lost files", formatCount(status.lost_file_count), `${formatCount(status.unavailable_file_count)} unavailable`],
    ["Metadata nodes down", status.down_meta_nodes.length, status.down_meta_nodes.join(", ")],
    ["Stored", formatSize(status.stored_bytes), `${formatSize(status.available_bytes)} available`],
  ];
  const list = clearElement("figures");
  for (const [label, ...values] of figures) {
    const item = addChild(list, "div");
    addChild(item, "dt", label);
    for (const value of values) addChild(item, "dd", value);
  }
}

// Each sample is [time in seconds, unprotected files, unprotected bytes].
function showBacklog(samples) {
  const chart = clearElement("backlog");
  if (samples.length === 0) return;
  const endTime = samples.at(-1)[0];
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
  const points = samples.map(([time, count]) => `${getX(time)},${getY(count)}`).join(" ");
  addChild(chart, "polygon", "", { points: `${getX(samples[0][0])},${CHART.bottom} ${points} ${CHART.right},${CHART.bottom}` });
  addChild(chart, "polyline", "", { points });
}

// Cells are kept between refreshes, so that the keyboard focus stays.
function showServers(servers, holderNames) {
  const map = getElement("servers");
  servers.sort((left, right) => left.name.localeCompare(right.name, "en", { numeric: true }));
  servers.forEach((server, index) => {
    const state = getServerState(server);
    const cell = map.children[index] ?? addChild(map, "button");
    cell.textContent = STATE_SYMBOLS[state];
    cell.className = holderNames.has(server.name) ? `${state} holder` : state;
    cell.ariaLabel = cell.title = `${server.name} in ${server.failure_domain}: ${state}, ` +
      `${formatSize(server.stored_bytes)} of ${formatSize(server.capacity_bytes)}, ${formatCount(server.blob_count)} blobs`;
    cell.style.setProperty("--fill", `${(100 * server.stored_bytes) / (server.capacity_bytes || 1)}%`);
    cell.onfocus = cell.onmouseenter = () => { getElement("server-details").textContent = cell.title; };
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
  for (const label of ["Mirror", "Kind", "State", "Generation", "Servers"]) addChild(header, "th", label);
  for (const mirror of layout.mirrors) {
    const kind = mirror.kind === "data" ? "data" : `parity ${mirror.k}+${mirror.p} of ${mirror.source_mirror_id}`;
    const state = [mirror.state, ...mirror.flags, ...(mirror.degraded ? ["degraded"] : [])].join(", ");
    const row = addChild(table, "tr");
    for (const value of [mirror.id, kind, state, mirror.generation, mirror.servers.join(" ")]) addChild(row, "td", value);
  }
  return layout.mirrors.flatMap((mirror) => mirror.servers);
}

async function refreshPage(path) {
  try {
    const [overview, history, holderNames] =
      await Promise.all([fetchJson("api/overview"), fetchJson("api/history"), path ? showLayout(path) : []]);
    showStatus(overview.status);
    showBacklog(history);
    showServers(overview.servers, new Set(holderNames));
  } catch (error) {
    showSummary(`The status is unknown, and the figures below are out of date: ${error.message}`, "failed");
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS, path);
}

const selectedPath = new URLSearchParams(location.search).get("path") ?? "";
document.querySelector("input").value = selectedPath;
refreshPage(selectedPath);
