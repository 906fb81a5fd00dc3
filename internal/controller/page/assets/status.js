// What is scheduled, held or at risk, as `ferry status` has it.

function drawStatus(maintenances, cordons) {
  const when = (m) => (m.opens ? `${date(m.opens)} for ${time(Math.round(instant(m.closes) - instant(m.opens)))}` : `ordered ${date(m.created)}`);
  const trouble = (m, what, why) => why && html('div', {class: 'blocker'}, `${m.place} is ${what}: ${why}`);
  byId('status').hidden = maintenances.length + cordons.length === 0;
  replace('status',
    heading('Maintenance'),
    table([
      ...maintenances.map((m) => [
        html('a', {href: link(m.job)}, html('b', {}, m.place), ` · ${m.name}`), [pill(m.stage), m.atRisk ? pill('at-risk') : m.paused && pill('paused')], when(m), m.owner, quiet(m.reason)]),
      ...cordons.map((c) => [html('b', {}, c.place), pill('cordoned'), c.owner && `since ${date(c.since)}`, c.owner, quiet(c.reason)])]),
    maintenances.map((m) => [trouble(m, 'at risk', m.atRisk), trouble(m, 'not safe to power off', m.notSafe)]));
}

// cordonsOf lists each cordon once, however many hosts it holds.
const cordonsOf = (hosts) =>
  grouped(hosts.flatMap((h) => h.holds ?? []).filter((hold) => !hold.maintenance), (hold) => `${hold.place} ${hold.owner}`).map(([, same]) => same[0]);
