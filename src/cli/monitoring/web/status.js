// Renders /snapshot.json and /usage.json. Data enters the document only as text nodes, never as markup.
"use strict";

const POLL_INTERVAL_MS = 2000;
const FETCH_TIMEOUT_MS = 10000;
const WINDOW_INTERVAL_COUNT = 15;
const MAX_INTERVAL_COUNT = 150;

// Intervals between consecutive snapshots, oldest first: {durationS, status, increases: [{gateway, ...counters}]}.
const intervals = [];
let previousSnapshot = null;
let latencyBoundsS = [];

const sumValues = (items, getValue) => items.reduce((total, item) => total + getValue(item), 0);

function subtractCounters(current, previous) {
  // A counter that fell belongs to a restarted process.
  if (typeof current === "number") return current >= previous ? current - previous : current;
  const entries = Object.entries(current).map(([name, value]) => [name, subtractCounters(value, previous?.[name])]);
  return Object.fromEntries(entries);
}

function recordSnapshot(snapshot) {
  const increases = [];
  for (const [gateway, { latency_bounds_s, ...counters }] of Object.entries(snapshot.gateways)) {
    if (latency_bounds_s.length > 0) latencyBoundsS = latency_bounds_s;
    const previous = previousSnapshot?.gateways[gateway];
    if (previous) increases.push({ gateway, ...subtractCounters(counters, previous) });
  }
  const durationS = (snapshot.time_ms - previousSnapshot?.time_ms) / 1000;
  if (durationS > 0) intervals.push({ durationS, status: snapshot.status, increases });
  if (intervals.length > MAX_INTERVAL_COUNT) intervals.shift();
  previousSnapshot = snapshot;
}

// Rates and latencies over some intervals, of all gateways or of one. An omitted operation name means all operations.
class Statistics {
  constructor(selectedIntervals, gateway) {
    this.durationS = sumValues(selectedIntervals, (interval) => interval.durationS);
    this.increases = selectedIntervals
      .flatMap((interval) => interval.increases)
      .filter((increase) => gateway === undefined || increase.gateway === gateway);
  }

  listOperationNames() {
    const names = new Set(this.increases.flatMap((increase) => Object.keys(increase.operations)));
    return [...names].filter((name) => this.countRequests(name) > 0).sort();
  }

  listOperations(name) {
    return this.increases.flatMap(({ operations }) => (name ? (operations[name] ?? []) : Object.values(operations)));
  }

  countRequests(name, bucketIndex = latencyBoundsS.length) {
    return sumValues(this.listOperations(name), (operation) => operation.cumulative_counts[bucketIndex] ?? 0);
  }

  countErrors(name) {
    return sumValues(this.listOperations(name), (operation) => operation.server_error_count);
  }

  getRequestRate(name) {
    return this.countRequests(name) / this.durationS;
  }

  getCounterRate(counter) {
    return sumValues(this.increases, (increase) => increase[counter]) / this.durationS;
  }

  // Interpolates within the histogram bucket, as Prometheus does. Returns NaN without requests.
  getLatencyS(quantile, name) {
    const rank = quantile * this.countRequests(name);
    if (rank === 0) return NaN;
    const index = latencyBoundsS.findIndex((_, bucketIndex) => this.countRequests(name, bucketIndex) >= rank);
    if (index < 0) return latencyBoundsS.at(-1);
    const lowerBoundS = latencyBoundsS[index - 1] ?? 0;
    const lowerCount = this.countRequests(name, index - 1);
    const fraction = (rank - lowerCount) / (this.countRequests(name, index) - lowerCount);
    return lowerBoundS + fraction * (latencyBoundsS[index] - lowerBoundS);
  }
}

function formatNumber(value, unit = "") {
  if (!Number.isFinite(value)) return "–";
  return value.toLocaleString("en", { maximumFractionDigits: value < 100 ? 1 : 0 }) + unit;
}

function formatBytes(bytes, suffix = "") {
  const exponent = bytes >= 1 ? Math.floor(Math.log2(bytes) / 10) : 0;
  return formatNumber(bytes / 1024 ** exponent, ` ${["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"][exponent]}${suffix}`);
}

const formatLatency = (seconds) => formatNumber(1000 * seconds, " ms");
const formatPercent = (fraction) => formatNumber(100 * fraction, "%");

function createElement(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

function createSvgElement(tag, attributes) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  return element;
}

const createBadge = (state, text = state) => createElement("span", `badge ${state}`, text);
const setContent = (id, ...children) => document.getElementById(id).replaceChildren(...children);

function createChart(values) {
  const chart = createSvgElement("svg", { viewBox: "0 0 1 1", preserveAspectRatio: "none", "aria-hidden": true });
  if (values.length < 2) return chart;
  const maximum = Math.max(...values) || 1;
  const points = values.map((value, index) => `${index / (values.length - 1)},${1 - value / maximum}`).join(" ");
  chart.append(createSvgElement("polygon", { points: `0,1 ${points} 1,1` }), createSvgElement("polyline", { points }));
  return chart;
}

// Each set of columns maps a heading to a function from a row to the content of its cell.
function createTable(rows, textColumns, numberColumns) {
  if (rows.length === 0) return createElement("p", "detail", "None");
  const createRow = (tag, getContent) => {
    const createCells = (columns, className) =>
      Object.entries(columns).map((column) => createElement(tag, className, ...[getContent(...column)].flat()));
    return createElement("tr", "", ...createCells(textColumns, ""), ...createCells(numberColumns, "number"));
  };
  const head = createElement("thead", "", createRow("th", (heading) => heading));
  const body = createElement("tbody", "", ...rows.map((row) => createRow("td", (_, getCell) => getCell(row))));
  return createElement("table", "", head, body);
}

function renderSummary(status, recent) {
  const createPanel = (title, getValue, formatValue, detail) =>
    createElement(
      "section",
      "",
      createElement("h2", "", title),
      createElement("p", "figure", formatValue(getValue(recent, status))),
      createElement("p", "detail", detail),
      createChart(intervals.map((interval) => getValue(new Statistics([interval]), interval.status) || 0)),
    );
  setContent(
    "summary",
    createPanel(
      "Fill",
      (_, { fill }) => fill,
      formatPercent,
      `${formatBytes(status.live_bytes)} live of ${formatBytes(status.capacity_bytes)}`,
    ),
    ...(status.coding || status.coded_user_bytes > 0
      ? [
          createPanel(
            `Coded (${status.coding ?? "off"})`,
            (_, { user_bytes, coded_user_bytes }) => coded_user_bytes / Math.max(user_bytes, 1),
            formatPercent,
            `${formatBytes(status.user_bytes - status.coded_user_bytes)} replicated, ` +
              `${(status.live_bytes / Math.max(status.user_bytes, 1)).toFixed(2)} drive bytes per byte`,
          ),
        ]
      : []),
    createPanel(
      "Appends",
      (statistics) => statistics.getRequestRate("AppendObject"),
      (rate) => formatNumber(rate, "/s"),
      `${formatNumber(sumValues(status.ranges, (range) => range.object_count))} objects`,
    ),
    createPanel(
      "Append latency, p99",
      (statistics) => statistics.getLatencyS(0.99, "AppendObject"),
      formatLatency,
      `${formatNumber(recent.getCounterRate("refused_writes"))} writes refused/s`,
    ),
    createPanel(
      "GC copying",
      (statistics) => statistics.getCounterRate("gc_copied_bytes"),
      (rate) => formatBytes(rate, "/s"),
      `${formatNumber(recent.getCounterRate("gc_reset_replicas"))} zones reset/s`,
    ),
    createPanel(
      "Segments to repair",
      (_, { under_replicated_segments, draining_segments }) => under_replicated_segments + draining_segments,
      formatNumber,
      `${formatNumber(recent.getCounterRate("repaired_replicas"))} replicas copied/s`,
    ),
  );
}

// `getStatistics` and `getOperationName` select what a row shows.
const makeRequestColumns = (getStatistics, getOperationName = () => undefined) => ({
  "Per second": (row) => formatNumber(getStatistics(row).getRequestRate(getOperationName(row))),
  p50: (row) => formatLatency(getStatistics(row).getLatencyS(0.5, getOperationName(row))),
  p99: (row) => formatLatency(getStatistics(row).getLatencyS(0.99, getOperationName(row))),
  "5xx": (row) => formatNumber(getStatistics(row).countErrors(getOperationName(row))),
});

function createDriveBadges({ state, drives }) {
  if (state === "down" || state === "lost") return createBadge("unknown", `${drives.length} unknown`);
  const groups = Object.entries(Object.groupBy(drives, (drive) => drive.state));
  return groups.map(([driveState, members]) => createBadge(driveState, `${members.length} ${driveState}`));
}

function renderNodes(status, recentIntervals) {
  const compareNodes = (left, right) =>
    (left.state === "up") - (right.state === "up") || left.name.localeCompare(right.name, "en", { numeric: true });
  const listNodes = (role) => status.nodes.filter((node) => node.role === role).sort(compareNodes);
  const nodeColumns = {
    Name: (node) => node.name,
    State: (node) => createBadge(node.state),
    Version: (node) => node.version ?? "–",
  };
  const gatewayNumbers = {
    Ranges: (node) => node.range_count,
    ...makeRequestColumns((node) => new Statistics(recentIntervals, node.name)),
  };
  setContent("gateways", createTable(listNodes("gateway"), nodeColumns, gatewayNumbers));

  const sumDrives = (node, field) => sumValues(node.drives, (drive) => drive[field]);
  const targetColumns = {
    ...nodeColumns,
    "Failure domain": (node) => node.failure_domain,
    Address: (node) => node.address,
    Drives: createDriveBadges,
    "Zones in use": (node) => {
      const value = 1 - sumDrives(node, "free_bytes") / sumDrives(node, "capacity_bytes") || 0;
      return [Object.assign(createElement("progress", ""), { value }), formatPercent(value)];
    },
  };
  const targetNumbers = {
    Free: (node) => formatBytes(sumDrives(node, "free_bytes")),
    Capacity: (node) => formatBytes(sumDrives(node, "capacity_bytes")),
  };
  setContent("targets", createTable(listNodes("target"), targetColumns, targetNumbers));
}

function renderRanges(status) {
  const textColumns = {
    "First key": ({ start }) => Object.assign(createElement("code", "", start || "(start)"), { title: start }),
    State: (range) => createBadge(range.state),
    Owner: (range) => range.owner,
  };
  const numberColumns = {
    Thread: (range) => range.thread,
    Epoch: (range) => range.epoch,
    Objects: (range) => formatNumber(range.object_count),
    Live: (range) => formatBytes(range.live_bytes),
    Index: (range) => formatBytes(range.index_bytes),
    Load: (range) => formatNumber(range.load),
  };
  setContent("ranges", createTable(status.ranges, textColumns, numberColumns));
}

function renderStatus(status) {
  document.title = `ZoneStore: ${status.health}`;
  setContent("health", createBadge(status.health));
  const controllers = status.controllers.map(({ name, version }) => `${name} ${version}`).join(", ");
  const identity = [
    `Controller: ${status.controller_name || "none"}`,
    status.cluster_version && `Cluster version ${status.cluster_version}`,
    controllers && `Controllers' versions: ${controllers}`,
    `Updated ${new Date().toLocaleTimeString()}`,
  ];
  setContent("identity", identity.filter(Boolean).join(" · "));
  const createProblem = ({ description, remedy }) =>
    createElement("div", "problem", createElement("strong", "", description), createElement("p", "", remedy));
  const notices = status.upgrade_advice ? [{ description: "The upgrade is not finalized", remedy: status.upgrade_advice }] : [];
  setContent("problems", ...[...status.problems, ...notices].map(createProblem));

  const recentIntervals = intervals.slice(-WINDOW_INTERVAL_COUNT);
  const recent = new Statistics(recentIntervals);
  renderSummary(status, recent);
  const requestColumns = makeRequestColumns(() => recent, String);
  setContent("operations", createTable(recent.listOperationNames(), { Operation: String }, requestColumns));
  renderNodes(status, recentIntervals);
  renderRanges(status);
}

function renderBuckets(buckets) {
  const numberColumns = {
    Objects: (usage) => formatNumber(usage.object_count),
    Size: (usage) => formatBytes(usage.bytes),
    "In unfinished uploads": (usage) => formatBytes(usage.part_bytes),
    "In kept objects": (usage) => formatBytes(usage.kept_bytes),
  };
  buckets.sort((left, right) => right.bytes - left.bytes);
  setContent("buckets", createTable(buckets, { Name: (usage) => usage.bucket }, numberColumns));
}

async function fetchJson(path) {
  // `origin` omits credentials in the page's URL, which fetch() rejects.
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) });
  if (!response.ok) throw new Error(`HTTP status ${response.status}`);
  return response.json();
}

// Each range scans its index for this request, so only a click sends it.
async function refreshBuckets() {
  const button = document.getElementById("count-usage");
  button.disabled = true;
  setContent("buckets-detail", "counting");
  const usage = await fetchJson("usage.json").catch((error) => ({ error: error.message }));
  if (usage.buckets) renderBuckets(usage.buckets);
  setContent("buckets-detail", usage.error ? `not counted: ${usage.error}` : `at ${new Date().toLocaleTimeString()}`);
  button.disabled = false;
}

async function refreshPage() {
  const banner = document.getElementById("connection-error");
  try {
    const snapshot = await fetchJson("snapshot.json");
    recordSnapshot(snapshot);
    renderStatus(snapshot.status);
    banner.hidden = true;
  } catch (error) {
    document.title = "ZoneStore: unknown";
    setContent("health", createBadge("unknown"));
    banner.textContent = `This controller does not answer (${error.message}), so the figures are outdated. Retrying.`;
    banner.hidden = false;
  }
  setTimeout(refreshPage, POLL_INTERVAL_MS);
}

refreshPage();
document.getElementById("count-usage").addEventListener("click", refreshBuckets);
