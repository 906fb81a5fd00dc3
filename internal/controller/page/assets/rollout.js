// The latest rollout: a column for each wave, and in it a tile for each rack.

const rackStages = ['done', 'returning', 'running', 'safe', 'ready', 'draining', 'failed', 'left-out', 'waiting'];

function drawRollout(rollout) {
  byId('rollout').hidden = !rollout;
  if (!rollout) return;
  const {order, stage, leftovers = []} = rollout;
  const racks = rollout.racks.map((r) => (r.stage === 'safe' && order.command ? {...r, stage: 'ready'} : r)); // as ShownStage has it
  const inStage = (name) => racks.filter((r) => r.stage === name).length;
  const [moves, vms] = [sum(racks, (r) => r.moves), sum(racks, (r) => r.vms)];
  const troubles = rollout.ended ? leftovers.map((old) => `${old.name}: ${old.reason}`) : present(racks.map((r) => [
    r.reason && `${r.name} is ${r.stage}: ${r.reason}`, (r.hosts ?? []).map((h) => `${h.name} ${h.leftOut}`)]));
  const shown = 12;
  replace('rollout',
    heading(`Rollout ${order.id}`, pill(stage), legend(Object.fromEntries(rackStages.map((name) => [`rack-${name}`, name])))),
    meter(rackStages.slice(0, -1).map((name) => [`rack-${name}`, inStage(name) / racks.length])),
    html('div', {class: 'figures'},
      figure(`${inStage('done')} of ${racks.length}`, order.stripe ? 'parts of racks done' : 'racks done'),
      figure(digits(moves), `moves, for ${count(vms, 'VM')}`),
      order.stripe ? figure(order.stripe, 'hosts of a rack at once, at most') : figure(order.atOnce, 'racks at once, at most'),
      rollout.ended ? figure(time(instant(rollout.ended) - instant(rollout.started)), 'in all') : figure(time(seconds(rollout.estimate)), `to go; due ${date(rollout.due)}`)),
    html('div', {class: 'waves'}, grouped(racks, (r) => (r.wave === 1 ? 'canary' : r.wave ? `wave ${r.wave}` : 'without a wave')).map(([name, all]) =>
      html('div', {}, quiet(name), all.map(drawRolloutRack)))),
    present([rollout.reason, troubles.slice(0, shown)]).map((text) => html('div', {class: 'blocker'}, text)),
    troubles.length > shown && quiet(`and ${digits(troubles.length - shown)} more`));
}

const drawRolloutRack = (rack) => html('span', {
  class: `tile rack-${rack.stage}`,
  'data-tip': present([`${rack.name} is ${rack.stage} since ${date(rack.since)}`, `${count(number(rack.moves), 'move')}`, rack.reason]).join('\n'),
}, rack.name.replace(/\+.*/, '+'));
