// Polls /api/overview while the tab is visible, and renders it.

import { drawChart } from "./chart.js";
import {
  createElement, escapeName, formatBytes, formatCount, formatDollars, formatDuration, formatTime, sumValues,
} from "./format.js";

const REFRESH_INTERVAL_MS = 5000;
const REQUEST_TIMEOUT_MS = 20000;
const TOKEN_KEY = "tiermem-token";
const TIERS = [
  { name: "DRAM", color: "dram" },
  { name: "NVMe", color: "nvme" },
  { name: "Archive", color: "archive" },
];
const [DRAM, NVME, ARCHIVE] = TIERS.keys();
/** In the order of `counters.latencies`. */
const REQUESTS = [...TIERS, { name: "Commit", color: "other" }];
/** The text and the class of the badge, by the `health` of the status. */
const HEALTH_BADGES = {
  healthy: ["Healthy", "good"],
  warning: ["Needs attention", "warning"],
  degraded: ["Degraded", "bad"],
  unavailable: ["Unavailable", "bad"],
};

const getElement = (id) => document.getElementById(id);
const state = { range: "10m", overview: null, timer: null, refreshCount: 0, explainCount: 0 };

async function fetchJson(path, query) {
  const token = sessionStorage.getItem(TOKEN_KEY);
  const response = await fetch(`${path}?${new URLSearchParams(query)}`, {
    headers: { "Want-Content-Digest": "sha-256=1", ...(token && { Authorization: `Bearer ${token}` }) },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const text = await readVerifiedText(response);
  if (response.ok) return JSON.parse(text);
  throw Object.assign(new Error(escapeName(text.trim())), { status: response.status });
}

/** Returns the body of `response`, unless it differs from its Content-Digest. */
async function readVerifiedText(response) {
  const content = await response.arrayBuffer();
  const expected = response.headers.get("Content-Digest");
  // Only a proxy that serves the page without TLS, under a name other than localhost, lacks `subtle`.
  if (expected && crypto.subtle) {
    const digest = new Uint8Array(await crypto.subtle.digest("SHA-256", content));
    if (expected !== `sha-256=:${btoa(String.fromCharCode(...digest))}:`) {
      throw new Error("bytes have changed in transit: Content-Digest mismatch");
    }
  }
  return new TextDecoder().decode(content);
}

/** Interpolates within a bucket, as Prometheus does. Returns null for an empty histogram. */
function estimateQuantile(counts, bounds, quantile) {
  let rank = quantile * sumValues(counts);
  if (rank === 0) return null;
  for (const [index, bound] of bounds.entries()) {
    const lowerBound = bounds[index - 1] ?? 0;
    if (rank <= counts[index]) return lowerBound + ((bound - lowerBound) * rank) / counts[index];
    rank -= counts[index];
  }
  return bounds.at(-1);
}

/** Sorts the points, and drops the latest if some nodes have yet to take its sample. */
function listPoints({ points, nodes }) {
  const list = Object.entries(points).map(([time, point]) => ({ ...point, time: Number(time) }));
  list.sort((left, right) => left.time - right.time);
  if (list.at(-1)?.node_count < nodes.filter((node) => node.health).length) list.pop();
  const memberCount = nodes.filter((node) => ["up", "down"].includes(node.state)).length;
  return list.map((point) => ({
    ...point,
    seconds: point.node_seconds / point.node_count,
    isIncomplete: point.node_count < (point.member_count ?? memberCount),
  }));
}

function renderTiles({ totals, health }, points) {
  const createTile = (title, value, note) => createElement("div", "card",
    title, createElement("div", "value", value), createElement("div", "muted", note));
  const createTitle = (text) => createElement("div", "muted", text);
  // A shard counts at its leader, so these totals are incomplete while a shard is unavailable.
  const createShardTile = (title, ...content) =>
    createTile(title, ...(health === "unavailable" ? ["–", "unknown while unavailable"] : content));
  const tiers = TIERS.map(({ name, color }, tier) => (tier === ARCHIVE ? createShardTile : createTile)(
    createElement("div", `muted key ${color}`, name),
    formatBytes(totals.tier_bytes[tier]),
    `${formatDollars(totals.monthly_costs[tier])} a month`,
  ));
  const recent = points.slice(-2);
  const formatRate = (key) => formatCount(
    sumValues(recent.map(({ counters }) => counters[key])) / sumValues(recent.map((p) => p.seconds)) || 0);
  getElement("tiles").replaceChildren(
    ...tiers,
    createShardTile(createTitle("Logical size"), formatBytes(totals.logical_bytes),
      `${formatBytes(totals.stored_bytes)} stored`),
    createShardTile(createTitle("Monthly cost"),
      formatDollars(sumValues(totals.monthly_costs) + totals.backup_monthly_cost),
      `three copies: ${formatDollars(totals.three_copy_monthly_cost)}`),
    createShardTile(createTitle("Groups"), formatCount(totals.group_count),
      `${formatCount(totals.pending_migration_count)} to migrate`),
    createTile(createTitle("Requests a second"), formatRate("success_count"),
      `${formatRate("failure_count")} failures a second`),
  );
}

function renderCharts(overview, points) {
  const draw = (id, options) =>
    drawChart(getElement(id), { points, stepSeconds: overview.step_seconds }, options);
  const createTierSeries = (key) =>
    TIERS.map((entry, tier) => ({ ...entry, getValue: ({ gauges }) => gauges[key][tier] }));
  const bytes = { scale: "bytes", format: formatBytes };
  draw("bytes-chart", { ...bytes, isStacked: true, series: createTierSeries("tier_bytes") });

  const getValue = ({ gauges }) => gauges.three_copy_monthly_cost;
  const baseline = { name: "Three copies", color: "neutral", isReference: true, getValue };
  const backups = { name: "Backups", color: "other", getValue: ({ gauges }) => gauges.backup_monthly_cost };
  const costs = [...createTierSeries("monthly_costs"), backups, baseline];
  draw("cost-chart", { scale: "dollars", format: formatDollars, isStacked: true, series: costs });

  const latencies = REQUESTS.map((entry, index) => ({
    ...entry,
    target: overview.latency_targets[index],
    getValue: ({ counters }) => estimateQuantile(counters.latencies[index], overview.latency_bounds, 0.99),
  }));
  draw("latency-chart", { scale: "latency", format: formatDuration, series: latencies });

  const flows = [
    ["To archive", "archive", [[NVME, ARCHIVE], [DRAM, ARCHIVE]]],
    ["To NVMe", "nvme", [[ARCHIVE, NVME]]],
    ["To DRAM", "dram", [[NVME, DRAM], [ARCHIVE, DRAM]]],
    ["Out of DRAM", "neutral", [[DRAM, NVME]]],
    ["Compaction and repair", "other", [[NVME, NVME], [ARCHIVE, ARCHIVE]]],
  ].map(([name, color, pairs]) => ({
    name,
    color,
    getValue: ({ counters, seconds }) =>
      sumValues(pairs.map(([source, target]) => counters.flow_bytes[source][target])) / seconds,
  }));
  draw("flow-chart", { ...bytes, series: flows });

  const backlog = { name: "Groups", color: "other", getValue: (p) => p.gauges.pending_migration_count };
  draw("backlog-chart", { scale: "count", format: formatCount, series: [backlog] });
}

function renderTable(id, rows) {
  const createRow = (cells) => createElement("tr", "", ...cells.map((c) => createElement("td", "", c)));
  getElement(id).tBodies[0].replaceChildren(...rows.map(createRow));
}

function renderLatencyTable({ latency_bounds: bounds, latency_targets: targets }, points) {
  renderTable("latency", REQUESTS.map(({ name, color }, index) => {
    const counts = [...bounds, Infinity].map((_, bucket) =>
      sumValues(points.map(({ counters }) => counters.latencies[index][bucket])));
    const [count, target] = [sumValues(counts), targets[index]];
    const formatQuantile = (quantile) =>
      count ? formatDuration(estimateQuantile(counts, bounds, quantile)) : "–";
    const share = sumValues(counts.filter((_, bucket) => bounds[bucket] <= target)) / count;
    const verdict = count && target
      ? createElement("span", `badge ${share >= 0.99 ? "good" : "bad"}`, `${Math.floor(share * 1000) / 10}%`)
      : "–";
    return [
      createElement("span", `key ${color}`, target ? `${name} read` : name), formatCount(count),
      formatQuantile(0.5), formatQuantile(0.99), target ? formatDuration(target) : "–", verdict,
    ];
  }));
}

function describeNodeState({ state, is_reachable: isReachable, health }) {
  if (state === "lost" || state === "draining") return [state, "muted"];
  if (!isReachable) return ["unreachable", "bad"];
  if (state === "down") return [state, "bad"];
  if (health?.halted_replica_count > 0) return ["replica halted", "bad"];
  if (!health?.is_ready) return ["not ready", "bad"];
  if (health.scrub_problem_count > 0) return ["damaged", "bad"];
  return health.inactive_replica_count > 0 ? ["catching up", "bad"] : ["up", "good"];
}

function createMeter(tier, { tier_bytes: bytes }, capacity) {
  const bar = createElement("span", TIERS[tier].color);
  bar.style.width = `${Math.min(100, (100 * bytes[tier]) / capacity) || 0}%`;
  return createElement("span", "", createElement("span", "meter", bar), formatBytes(bytes[tier]),
    createElement("small", "", `of ${formatBytes(capacity)}`));
}

function renderNodes({ nodes }) {
  const rank = (node) => ["bad", "good", "muted"].indexOf(describeNodeState(node)[1]);
  renderTable("nodes", nodes.toSorted((left, right) => rank(left) - rank(right)).map((node) => {
    const { health, gauges } = node;
    const [text, className] = describeNodeState(node);
    const location = createElement("small", "", escapeName(` ${node.zone} ${node.endpoint}`));
    const figures = !health ? Array(5).fill("–") : [
      createMeter(DRAM, gauges, health.dram_capacity_bytes),
      createMeter(NVME, gauges, health.nvme_capacity_bytes),
      ...[health.replica_count, health.led_shard_count, gauges.pending_migration_count].map(formatCount),
    ];
    return [
      createElement("span", "", escapeName(node.name), location),
      createElement("span", `badge ${className}`, text), ...figures,
    ];
  }));
}

function renderUsage({ usage, slow_requests: slowRequests }) {
  const formatNanoseconds = (time) => formatDuration(time / 1e9);
  /** In the order of `rates`. */
  const formats = [formatCount, formatCount, formatNanoseconds, formatNanoseconds, ...Array(4).fill(formatBytes)];
  const round = (rate) => Math.round(rate * 100) / 100;
  const describeGroup = ({ tenant, namespace, group, group_id: id }) => {
    const name = escapeName([tenant, namespace, group].filter(Boolean).join("/"));
    return [Object.assign(createElement("span", "", name), { title: name }), String(id)];
  };
  renderTable("tenants", usage.tenants.map(({ tenant, rates }) =>
    [escapeName(tenant), ...formats.map((format, index) => format(round(rates[index])))]));
  renderTable("busiest-groups", usage.groups.map((group) =>
    [...describeGroup(group), formatCount(round(group.requests_per_second))]));
  renderTable("slow-requests", slowRequests.map(([node, request]) => [
    ...describeGroup(request), formatTime(request.time, { timeStyle: "medium" }), escapeName(node),
    `${request.operation}: ${request.outcome}`,
    ...[request.duration_ms, ...request.stage_durations_ms].map((ms) => (ms ? formatDuration(ms / 1e3) : "–")),
  ]));
}

function renderOverview() {
  const { overview } = state;
  if (!overview) return;
  const { health, problems, warnings, nodes, time_scale: timeScale } = overview;
  const [text, className] = HEALTH_BADGES[health];
  Object.assign(getElement("health"), { textContent: text, className: `badge ${className}` });
  getElement("summary").textContent = [
    `${nodes.filter((node) => node.state !== "lost").length} nodes`,
    `${overview.shard_count} shards`, `cluster ${overview.cluster_id.slice(0, 8)}`,
    ...(timeScale === 1 ? [] : [`aging clock ×${formatCount(timeScale)}`]),
  ].join(" · ");
  getElement("problems").replaceChildren(
    ...problems.map((line) => createElement("li", "", escapeName(line))),
    ...warnings.map((line) => createElement("li", "warning", escapeName(line))));
  Object.assign(getElement("problems"), { className: `alert ${className}`, hidden: health === "healthy" });
  const points = listPoints(overview);
  renderTiles(overview, points);
  renderCharts(overview, points);
  renderLatencyTable(overview, points);
  renderNodes(overview);
  renderUsage(overview);
}

function showView(isLoggedIn) {
  ["dashboard", "ranges", "health", "summary"].forEach((id) => { getElement(id).hidden = !isLoggedIn; });
  getElement("login").hidden = isLoggedIn;
  getElement("logout").hidden = !isLoggedIn || !sessionStorage.getItem(TOKEN_KEY);
}

async function refreshOverview() {
  clearTimeout(state.timer);
  if (document.hidden) return;
  const refreshCount = ++state.refreshCount;
  const outcome = await fetchJson("api/overview", { range: state.range }).catch((error) => error);
  if (refreshCount !== state.refreshCount) return;
  const hasFailed = outcome instanceof Error;
  getElement("error").hidden = !hasFailed || outcome.status === 401;
  getElement("dashboard").classList.toggle("stale", hasFailed);
  if (outcome.status === 401) {
    getElement("login-error").textContent = sessionStorage.getItem(TOKEN_KEY) ? outcome.message : "";
    sessionStorage.removeItem(TOKEN_KEY);
    showView(false);
    getElement("token").focus();
    return;
  }
  state.timer = setTimeout(refreshOverview, REFRESH_INTERVAL_MS);
  if (hasFailed) {
    getElement("error").textContent = `Cannot refresh from this node: ${outcome.message}`;
    getElement("health").hidden = true;
    return;
  }
  state.overview = outcome;
  showView(true);
  renderOverview();
}

function listExplanationRows(explanation) {
  const { target, moves, payload_bytes: payloadBytes } = explanation;
  const formatDelay = (delayUs) => (delayUs ? `in ${formatDuration(delayUs / 1e6)}` : "now");
  const getTierName = (label) => TIERS.find(({ color }) => color === label)?.name ?? label;
  const targetText = target && (target.pin ? `pinned to ${getTierName(target.pin)}` : formatDuration(target.latency_us / 1e6));
  const plannedMoves = moves.map(([tier, delayUs]) => `to ${getTierName(tier)} ${formatDelay(delayUs)}`);
  return [
    ["Tier", createElement("span", `key ${explanation.tier}`, getTierName(explanation.tier))],
    ["Reason", explanation.description],
    ["Idle", formatDuration(explanation.idle_time_us / 1e6)],
    ["Size", ["fresh", "warm", "cold"].map((name, i) => `${formatBytes(payloadBytes[i])} ${name}`).join(", ")],
    ["Compression", `${formatBytes(sumValues(payloadBytes))} logical, ${formatBytes(explanation.stored_bytes)} stored`],
    ["Cost", `${formatDollars(sumValues(explanation.monthly_costs))} a month`],
    ["Moves", plannedMoves.join(", then ") || "none planned"],
    target && ["Target", `${targetText}, set for the ${explanation.target_scope}`],
    explanation.upload_delay_us !== null && ["Upload", formatDelay(explanation.upload_delay_us)],
    explanation.expiry_delay_us !== null && ["Expiry", formatDelay(explanation.expiry_delay_us)],
  ].filter(Boolean);
}

async function explainGroup(event) {
  event.preventDefault();
  const query = Object.fromEntries(new FormData(event.target));
  const explainCount = ++state.explainCount;
  const rows = await fetchJson("api/explain", query).then(
    (explanation) => [["Group", escapeName(`${query.namespace}/${query.group}`)], ...listExplanationRows(explanation)],
    (error) => [["Error", createElement("span", "bad", error.message)]],
  );
  if (explainCount !== state.explainCount) return;
  getElement("explanation").replaceChildren(
    ...rows.flatMap(([name, value]) => [createElement("dt", "", name), createElement("dd", "", value)]));
}

function submitToken(event) {
  event.preventDefault();
  // A header holds only ASCII. The node rejects the encoded form of any other input.
  sessionStorage.setItem(TOKEN_KEY, encodeURIComponent(getElement("token").value.trim().toWellFormed()));
  event.target.reset();
  refreshOverview();
}

function selectRange({ target }) {
  state.range = target.value;
  for (const button of target.parentElement.children) button.ariaPressed = button === target;
  refreshOverview();
}

getElement("login").onsubmit = submitToken;
getElement("explain").onsubmit = explainGroup;
getElement("logout").onclick = () => {
  sessionStorage.removeItem(TOKEN_KEY);
  location.reload();
};
for (const button of getElement("ranges").children) button.onclick = selectRange;
document.onvisibilitychange = refreshOverview;
window.onresize = renderOverview;
refreshOverview();
