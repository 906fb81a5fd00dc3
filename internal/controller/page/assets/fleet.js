// The fleet by rack, and the endpoints that lag.

const hostState = (h) => (h.down ? 'down' : h.unreachable ? 'unreachable' : h.cordoned ? 'cordoned' : 'sea');

function drawFleet(hosts, job) {
  const withRoom = hosts.filter((h) => h.memory);
  const racks = grouped(withRoom, (h) => h.rack ?? '');
  const roomy = withRoom.length <= 100; // enough for each host to show its count of VMs
  const side = roomy ? 42 : withRoom.length <= 400 ? 16 : 8;
  const across = Math.min(Math.max(3, ...racks.map(([, all]) => all.length)), 10);
  const memory = sum(withRoom, (h) => h.memory);
  replace('totals', [
    count(hosts.length, 'endpoint'), count(sum(hosts, (h) => h.vms), 'VM'),
    `${count(withRoom.length, 'host')} in ${count(racks.length, 'rack')}`,
    memory > 0 && `${percent(sum(withRoom, (h) => h.memoryUsed) / memory)} of ${size(memory)} in use`,
  ].filter(Boolean).join('  ·  '));
  replace('fleet',
    heading('Fleet', legend({sea: 'memory in use', cordoned: 'cordoned', unreachable: 'unreachable', down: 'down'})),
    html('div', {class: roomy ? 'racks roomy' : 'racks', style: `--host: ${side}px; --rack: ${across * (side + (roomy ? 3 : 1))}px`}, racks.map(([name, all]) =>
      html('div', {class: job?.order.drain && placesOf(job.order).includes(name) ? 'rack emptying' : 'rack'},
        html('p', {}, `${name} · ${count(sum(all, (h) => h.vms), 'VM')}`),
        html('div', {class: 'hosts'}, all.sort((a, b) => natural(a.name, b.name)).map((h) => drawHost(h, roomy)))))));
}

function drawHost(host, roomy) {
  const state = hostState(host);
  const full = number(host.memoryUsed) / number(host.memory);
  const notes = present([
    host.memoryReserved && `, ${size(host.memoryReserved)} reserved`,
    (host.holds ?? []).map((h) => `\nheld by ${h.owner ?? 'somebody'}: ${h.reason ?? h.maintenance ?? 'a cordon'}`)]);
  return html('i', {
    class: `host ${state}`,
    // A host in any other state keeps some of its colour when it is empty.
    style: `--used: ${percent(full)}; --full: ${percent(state === 'sea' ? full : 0.5 + full / 2)}`,
    'data-tip': `${host.name}${state === 'sea' ? '' : `, ${state}`}\n${count(number(host.vms), 'VM')}, ${size(host.memoryUsed)} of ${size(host.memory)}${notes.join('')}`,
  }, roomy && digits(host.vms));
}

function drawEndpoints({endpoints, lagging = []}) {
  const shown = 8;
  replace('endpoints',
    heading('Endpoints', html('span', {class: `pill ${lagging.length > 0 ? 'partial' : 'committed'}`}, lagging.length > 0 ? `${digits(lagging.length)} lagging` : 'up to date')),
    lagging.length === 0 ? quiet(`All ${digits(endpoints)} have confirmed the latest routes.`) : table(lagging.slice(0, shown).map((e) => [e.name, quiet(e.reason)])),
    lagging.length > shown && quiet(`and ${digits(lagging.length - shown)} more`));
}
