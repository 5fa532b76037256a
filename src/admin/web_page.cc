#include "admin/web_page.h"

namespace hivefs {
namespace {

constexpr std::string_view kWebPage = R"html(<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>hivefs</title>
<link rel="icon" href="data:,">
<style>
  :root { color-scheme: light dark; font: 15px/1.4 system-ui, sans-serif; }
  body { max-width: 1100px; margin: 24px auto; padding: 0 16px; }
  h1 { font-size: 24px; }
  h2 { font-size: 16px; margin: 24px 0 8px; }
  #health { padding: 2px 12px; border-radius: 6px; color: white; background: #b3261e; }
  #health.ok { background: #1a7f37; }
  #health.degraded { background: #9a6700; }
  .row { display: flex; flex-wrap: wrap; gap: 16px; }
  #space > div { flex: 1 1 150px; padding: 12px; border: 1px solid #8884; border-radius: 8px; }
  #space strong { display: block; font-size: 22px; }
  section { flex: 1 1 400px; }
  svg { width: 100%; border: 1px solid #8884; border-radius: 8px; }
  svg text { font-size: 12px; fill: currentColor; }
  polyline { fill: none; stroke: currentColor; stroke-width: 2; }
  table { width: 100%; border-collapse: collapse; }
  th, td { padding: 4px 8px; border-bottom: 1px solid #8884; text-align: left; }
</style>
<h1>hivefs <span id="health">connecting</span></h1>
<ul id="warnings"></ul>
<div id="space" class="row"></div>
<div class="row">
  <section><h2>Throughput, last 4 minutes</h2><svg id="throughput" viewBox="0 0 520 180"></svg></section>
  <section><h2>Backlog, last 4 minutes</h2><svg id="backlog" viewBox="0 0 520 180"></svg></section>
</div>
<h2>Nodes</h2>
<table id="nodes"></table>
<h2>Hosts, those with uncommitted data first</h2>
<table id="hosts"></table>
<script>
const POLL_INTERVAL_MS = 2000;
const CHART_DURATION_MS = 240000;
const MAX_HOST_COUNT = 50;
const COLORS = ["#2f81f7", "#d1650f", "#2da44e"];
let samples = [];
let previous = null;

function formatSize(bytes) {
  if (bytes === undefined) return "";
  const exponent = Math.max(0, Math.floor(Math.log2(bytes) / 10));
  if (exponent === 0) return `${Math.round(bytes)} B`;
  return `${(bytes / 1024 ** exponent).toFixed(2)} ${"KMGTPE"[exponent - 1]}iB`;
}

// Strings become text nodes, so file and host names are never parsed as markup.
function createElement(tag, ...children) {
  const element = document.createElement(tag);
  element.append(...children);
  return element;
}

function renderTable(id, headers, rows) {
  const createRow = (tag, cells) =>
      createElement("tr", ...cells.map(cell => createElement(tag, cell ?? "")));
  document.getElementById(id).replaceChildren(
      createRow("th", headers), ...rows.map(cells => createRow("td", cells)));
}

function renderChart(id, seriesNames, unitSuffix) {
  const latest = samples.at(-1);
  const maximum = Math.max(1024, ...samples.flatMap(sample => seriesNames.map(name => sample[name])));
  const series = seriesNames.map((name, index) => {
    const points = samples.map(sample => [
      510 - 500 * (latest.time - sample.time) / CHART_DURATION_MS,
      150 - 125 * sample[name] / maximum]);
    return `<g color="${COLORS[index]}"><polyline points="${points.join(" ")}"/>
        <text x="${10 + 170 * index}" y="170">${name} ${formatSize(latest[name])}${unitSuffix}</text></g>`;
  });
  document.getElementById(id).innerHTML = `<path d="M10 25H510M10 150H510" stroke="#8886"/>
      <text x="10" y="18">${formatSize(maximum)}${unitSuffix}</text>${series.join("")}`;
}

// Sums the hosts' increases one by one, because a remount resets a host's counters.
function computeRate(hosts, time, field) {
  if (!previous) return 0;
  const increase = hosts.reduce((sum, host) =>
      sum + Math.max(0, host[field] - previous.hosts.get(host.journal)?.[field] || 0), 0);
  return increase * 1000 / (time - previous.time);
}

function recordSample(hosts) {
  const time = Date.now();
  samples = samples.filter(sample => time - sample.time <= CHART_DURATION_MS);
  samples.push({
    time,
    written: computeRate(hosts, time, "written_bytes"),
    uploaded: computeRate(hosts, time, "uploaded_bytes"),
    read: computeRate(hosts, time, "read_bytes"),
    uncommitted: hosts.reduce((sum, host) => sum + (host.backlog_bytes ?? 0), 0),
  });
  previous = {time, hosts: new Map(hosts.map(host => [host.journal, host]))};
}

function renderHealth(health) {
  Object.assign(document.getElementById("health"), {textContent: health, className: health});
}

function formatFill(fraction) {
  return fraction === null ? "never" : `${Math.round(100 * fraction)}% full`;
}

function renderStatus(status) {
  renderHealth(status.health);
  document.getElementById("warnings").replaceChildren(...status.warnings.map(warning =>
      createElement("li", createElement("strong", warning.message), ". ", warning.action)));
  document.getElementById("space").replaceChildren(...[
    ["Logical", formatSize(status.logical_bytes)],
    ["Without holes", formatSize(status.mapped_bytes)],
    ["Distinct", formatSize(status.distinct_bytes)],
    ["Deduplication", status.deduplication_ratio?.toFixed(2).concat("x") ?? "unknown"],
    [`Stored, ${status.erasure_code ?? `${status.replica_count} replicas`}`,
     formatSize(status.stored_bytes)],
    ["Available", formatSize(status.available_bytes)],
    ["Chunks that lack a copy", String(status.under_replicated_chunk_count)],
    ["Healing needs", formatSize(status.missing_copy_bytes)],
    ["Healing lacks", formatSize(status.healing_shortfall_bytes)],
    ["A node's loss heals up to", formatFill(status.node_loss_fill_limit)],
    ["A rack's loss heals up to", formatFill(status.rack_loss_fill_limit)],
    ["Usable disk space", formatSize(status.usable_bytes)],
    ["Stranded", formatSize(status.stranded_bytes)],
    ["Fills first", status.limiting_rack ?? status.limiting_node ?? "unknown"],
    ["Reclaimable", formatSize(status.reclaimable_bytes)],
  ].map(([label, value]) => createElement("div", label, createElement("strong", value))));

  const hosts = status.hosts ?? [];
  recordSample(hosts);
  renderChart("throughput", ["written", "uploaded", "read"], "/s");
  renderChart("backlog", ["uncommitted"], "");
  renderTable("nodes", ["Name", "Address", "Rack", "State", "Stored", "Available", "Repairs"],
      status.nodes.map(node => [node.name, node.address, node.rack, node.state,
          formatSize(node.stored_bytes), formatSize(node.available_bytes), node.repair_count]));
  hosts.sort((left, right) => right.may_hold_uncommitted_data - left.may_hold_uncommitted_data);
  renderTable("hosts", ["Name", "State", "Backlog", "Owned inodes", "Paths"],
      hosts.slice(0, MAX_HOST_COUNT).map(host => [host.name, host.state,
          formatSize(host.backlog_bytes), host.owned_inode_count, host.owned_paths.join(", ")]));
}

async function pollStatus() {
  try {
    renderStatus(await (await fetch("status.json")).json());
  } catch (error) {
    console.error(error);
    renderHealth("this node does not answer");
  }
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

pollStatus();
</script>
</html>
)html";

}  // namespace

std::string_view GetWebPage() { return kWebPage; }

}  // namespace hivefs
