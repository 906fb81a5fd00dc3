// What each move has cost one tenant's VMs, as `ferry history --tenant` has it, and which VMs are held.

function drawTenant(tenant, past, holds) {
  const cost = (m) => (m.kind === 'move' ? [m.silence ? time(seconds(m.silence)) : '–', m.slowdown === undefined ? '–' : percent(m.slowdown)] : [m.kind, '']);
  const row = (m) => [html('span', {'data-tip': `${m.from} → ${m.to ?? '?'}, ${m.outcome}`}, m.vm, m.outcome === 'committed' || m.outcome === 'done' ? '' : pill(m.outcome)), quiet(date(m.ended)), ...cost(m)];
  replace('tenant',
    table(holds.map((h) => [pill('held'), html('b', {}, `${h.kind} ${h.name}`), `until ${date(h.until)}`, quiet(`${h.owner}: ${h.reason}`)])),
    past?.error && html('div', {class: 'blocker'}, past.error),
    past && !past.error && [
      quiet(`${count(number(past.total), 'move')} of ${tenant}; the longest silence was ${time(seconds(past.longestSilence))}, and the largest slowdown ${percent(past.largestSlowdown)}.`,
        past.completeSince && ` Moves before ${date(past.completeSince)} may be missing.`),
      past.moves && table([['VM', 'ended', 'silence', 'slowdown'].map((name) => html('b', {}, name)), ...past.moves.map(row)]),
      past.nextPageToken && html('a', {href: `#${new URLSearchParams({tenant, older: past.nextPageToken})}`}, 'older moves')]);
}
