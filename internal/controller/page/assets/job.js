// One job: its figures, its link use and its moves, on one axis of time.

const gutter = 64; // pixels left of a chart, for its labels

// Clients notice the pause of an attempt that aborts, too.
const pauseOf = (move) => Math.max(0, ...(move.attempts ?? []).map((a) => seconds(a.pause?.total)));
const paused = (job) => (job.moves ?? []).filter((m) => pauseOf(m) > 0).sort((a, b) => pauseOf(a) - pauseOf(b));

function stateOf(job) {
  if (job.outcome) return job.outcome;
  if (job.paused) return 'paused';
  if (job.order.at && job.preparation) return 'scheduled';
  return job.plan ? 'running' : 'planning';
}

const placesOf = ({drain, returnTo, also = []}) => [drain ?? returnTo, ...also].filter(Boolean);

function subject(order) {
  const {move, to, returnTo, prepare, at} = order;
  const places = placesOf(order).join(', ');
  if (at) return `${returnTo ? 'return to' : 'drain'} ${places} at ${date(at)}`;
  if (prepare) return `prepare ${returnTo ? 'the return to ' : ''}${places}`;
  if (places) return `${returnTo ? 'return to' : 'drain'} ${places}`;
  return `move ${move.slice(0, 3).join(', ')}${move.length > 3 ? ', …' : ''}${to ? ` to ${to}` : ''}`;
}

function drawJob(job, chosen) {
  if (!job) return replace('job', heading('No jobs yet'), quiet('A drain or a move shows here as it happens. Try: ferry drain RACK'));
  const state = stateOf(job);
  replace('job',
    heading(subject(job.order), pill(state), quiet(`job ${job.order.id}, asked by ${job.user} on ${date(job.started)}${job.order.reason ? `: ${job.order.reason}` : ''}`)),
    meter([[state, number(job.progress?.done)]]),
    job.plan && state !== 'refused' && [job.preparation ? preparationFigures(job) : jobFigures(job), charts(job, chosen)],
    troubles(job).slice(0, 6).map((b) => html('div', {class: 'blocker'}, b.reason, quiet(b.detail), b.cure && quiet(`try: ${b.cure}`))));
}

// troubles is what holds VMs up or has left them behind, and what the plan foresaw.
function troubles(job) {
  const hindered = (job.moves ?? []).filter((m) => m.reason && m.state !== 'refused');
  const names = (moves) => (moves.length > 3 ? count(moves.length, 'VM') : moves.map((m) => m.vm).join(', '));
  return [...present([job.atRisk]), ...grouped(hindered, (m) => `${m.inDoubt ? 'in-doubt' : m.state}: ${m.reason}`).map(([reason, moves]) => ({reason: `${names(moves)} ${reason}`})), ...job.plan?.blockers ?? []];
}

// A schedule's moves count from when its window opens.
const began = (job) => instant(job.preparation ? job.started : job.opens ?? job.started);

// The controller's clock, not the browser's: they may differ by minutes.
const elapsed = (job) => (job.ended ? instant(job.ended) - began(job) : seconds(job.samples?.at(-1)?.at));

function jobFigures(job) {
  const {plan, progress = {}, copiedAhead: ahead} = job;
  const moves = paused(job);
  const left = seconds(progress.left);
  return html('div', {class: 'figures'},
    figure(`${digits(progress.moved)} / ${digits(progress.vms)}`, job.ended ? 'VMs moved' : `VMs moved, ${digits(progress.moving)} moving`),
    job.ended
      ? figure(time(elapsed(job)), `taken; estimated ${time(seconds(plan.estimate))}`)
      : figure(time(Math.round(left)), job.paused ? 'left, once resumed' : `left; done at ${clock(began(job) + elapsed(job) + left)}`),
    figure(size(progress.sent), `sent; wire bound ${time(seconds(plan.wireBound))}`),
    ahead && figure(size(ahead.sent), `sent ahead, in ${time(seconds(ahead.copiedFor))} of copying and ${time(seconds(ahead.refreshedFor))} of refreshing`),
    moves.length > 0 && [
      figure(time(pauseOf(moves[(moves.length - 1) >> 1])), 'median pause'),
      figure(time(pauseOf(moves.at(-1))), `longest pause, ${moves.at(-1).vm}`)]);
}

function preparationFigures(job) {
  const {plan, progress = {}, preparation: p} = job;
  return html('div', {class: 'figures'},
    figure(`${digits(p.copies)} / ${digits(progress.vms)}`, 'VMs prepared'),
    p.ready || job.ended
      ? figure(time(Math.max(instant(p.ready ?? job.ended) - instant(p.begins), 0)), `of copying; estimated ${time(seconds(plan.estimate))}`)
      : figure(time(Math.round(seconds(progress.left))), 'until every VM has a copy'),
    figure(size(progress.sent), p.holding ? `sent; kept fresh until ${date(p.expires)}` : 'sent'),
    p.holding && figure(time(seconds(p.drainEstimate)), `for a drain that began now, sending ${size(p.drainBytes)}`),
    p.holding && !p.ready && figure(time(seconds(plan.drainEstimate)), 'for the drain, once prepared'));
}

function charts(job, chosen) {
  const width = byId('job').clientWidth - 40;
  const end = Math.max(elapsed(job) + (job.ended ? 0 : seconds(job.progress?.left)), 0.1);
  const step = [0.02, 0.1, 0.2, 0.5, 1, 2, 5, 10, 30, 60, 120, 300, 600, 1800].find((s) => end / s < width / 80) ?? end / 4;
  const axis = {
    width,
    x: (at) => gutter + (width - gutter) * Math.min(Math.max(at / end, 0), 1),
    ticks: Array.from({length: Math.floor(end / step) + 1}, (_, i) => i * step),
  };
  return [
    html('h3', {}, `Link use: ${job.plan.bottleneck ?? 'the bottleneck'}`), linkUse(job, axis),
    html('h3', {}, 'Moves, by source host; a thread is a move that waits for its links'), timeline(job, axis, chosen),
    legend({sent: 'copied', copying: 'copying', throttled: 'copied with a throttle', aborted: 'aborted', ink: 'pause and handover'})];
}

const chart = (axis, height, ...marks) => svg('svg', {class: 'chart', width: axis.width, height, role: 'img'}, marks);
const grid = (axis, height) => axis.ticks.map((at) => svg('line', {x1: axis.x(at), x2: axis.x(at), y1: 0, y2: height}));
const label = (y, text) => svg('text', {x: gutter - 8, y: y + 4, 'text-anchor': 'end'}, text);

function linkUse(job, axis) {
  const height = 84;
  const samples = [{}, ...(job.samples ?? [])];
  // Hosts report in steps, which a rate over one interval would show as noise.
  const rates = samples.slice(1).map((now, i) => {
    const [first, last] = [samples[Math.max(i - 1, 0)], samples[i + 2] ?? now];
    const rate = Math.max(number(last.carried) - number(first.carried), 0) / Math.max(seconds(last.at) - seconds(first.at), 1e-3);
    return {from: seconds(samples[i].at), to: seconds(now.at), rate};
  });
  const limit = number(job.plan.bottleneckRate);
  const top = 1.1 * Math.max(limit, 1, ...rates.map((r) => r.rate));
  const y = (rate) => height * (1 - rate / top);
  const outline = rates.map((r) => `L${axis.x((r.from + r.to) / 2)},${y(r.rate)}`).join('');
  return chart(axis, height,
    grid(axis, height),
    rates.length > 0 && svg('path', {class: 'area', d: `M${gutter},${height}${outline}H${axis.x(rates.at(-1).to)}V${height}Z`}),
    svg('line', {class: 'limit', x1: gutter, x2: axis.width, y1: y(limit), y2: y(limit)}),
    label(y(limit), bits(limit)), label(height, '0'));
}

// bars gives one for each attempt at a move, the one under way included.
function bars(job) {
  const since = (timestamp) => instant(timestamp) - began(job);
  return (job.moves ?? []).flatMap((move) => {
    const all = (move.attempts ?? []).filter((a) => a.started).map((a) => ({
      move, start: since(a.started), end: since(a.started) + seconds(a.took), waited: seconds(a.waited), handed: a.outcome === 'committed',
      state: a.outcome !== 'committed' ? 'aborted' : a.throttle ? 'throttled' : 'sent',
      tip: `${move.vm}: ${a.from} → ${a.to}\n${size(a.sent)} in ${time(seconds(a.took))}\n${a.reason ?? `paused for ${time(seconds(a.pause?.total))}`}`,
    }));
    if (['copying', 'prepared'].includes(move.state) && move.started) {
      all.push({move, start: since(move.started), end: elapsed(job), waited: 0, state: move.state === 'prepared' ? 'sent' : 'copying', tip: `${move.vm}: ${move.from} → ${move.to}\n${size(move.left)} to go`});
    }
    return all;
  });
}

// lanes packs bars into as few rows as will hold them.
function lanes(all) {
  const rows = [];
  for (const bar of all.sort((a, b) => a.start - b.start)) {
    const free = rows.find((row) => row.at(-1).end <= bar.start);
    if (free) free.push(bar);
    else rows.push([bar]);
  }
  return rows;
}

function timeline(job, axis, chosen) {
  const hosts = grouped(bars(job), (bar) => bar.move.from).map(([name, all]) => ({name, rows: lanes(all)}));
  const lane = Math.min(Math.max(300 / sum(hosts, (h) => h.rows.length), 3), 20);
  const gap = hosts.length > 12 ? 2 : 8;
  const marks = [];
  let y = 0;
  for (const {name, rows} of hosts) {
    const height = Math.max(rows.length * lane, 10);
    marks.push(label(y + height / 2, name), rows.map((row, i) => row.map((bar) => drawBar(job, bar, axis, y + i * lane, lane - 1, chosen))));
    y += height + gap;
  }
  return chart(axis, y + 26, grid(axis, y), marks, axis.ticks.map((at) => svg('text', {x: axis.x(at), y: y + 14, 'text-anchor': 'middle'}, time(at))));
}

// A move's waiting is drawn first, as a thread, though some may have come later.
function drawBar(job, bar, axis, y, height, chosen) {
  const {vm} = bar.move;
  const [ready, x] = [axis.x(bar.start), axis.x(bar.start + bar.waited)];
  const width = Math.max(axis.x(bar.end) - x - 1, 2.5);
  return svg('a', {href: link(job.order.id, vm), class: bar.move === chosen ? 'chosen' : '', 'data-tip': bar.tip, 'aria-label': vm},
    x > ready + 1 && svg('rect', {class: 'sent', x: ready, y: y + height / 2 - 0.5, width: x - ready, height: 1}),
    svg('rect', {class: `bar ${bar.state}`, x, y, width, height, rx: 1}),
    bar.handed && svg('rect', {class: 'ink', x: x + width - 1.5, y, width: 1.5, height}),
    height >= 11 && width > 6 * vm.length + 6 && svg('text', {class: bar.state, x: x + 3, y: y + height / 2 + 3.5}, vm));
}

function drawJobs(jobs, chosen) {
  const scrolled = byId('jobs').querySelector('.scroll')?.scrollTop ?? 0;
  const list = html('div', {class: 'scroll'}, jobs.map((job) =>
    html('a', {href: link(job.order.id), class: job.order.id === chosen?.order.id ? 'job chosen' : 'job'},
      subject(job.order), pill(stateOf(job)),
      quiet(`${date(job.started)}, ${job.user}, ${digits(job.preparation ? job.preparation.copies : job.progress?.moved)} of ${count(number(job.progress?.vms), 'VM')}`))));
  replace('jobs', heading('History'), jobs.length > 0 ? list : quiet('Nothing has been moved.'));
  list.scrollTop = scrolled;
}
