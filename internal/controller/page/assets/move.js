// One move: its rounds, and its pause against its policy.

function drawMove(move) {
  if (!move) return replace('move', quiet('Choose a move in the timeline.'));
  const attempt = move.state === 'copying' ? undefined : move.attempts?.at(-1);
  const {forecast} = move;
  replace('move',
    html('div', {class: 'heading'}, html('b', {}, move.vm), `${move.from} → ${move.to ?? 'nowhere'}`, pill(move.inDoubt ? 'in-doubt' : move.state)),
    move.reason && html('p', {class: 'blocker'}, move.reason),
    (move.attempts ?? []).filter((a) => a !== attempt).slice(-3).map((a) =>
      html('p', {class: 'blocker'}, `an attempt to ${a.to} was ${a.outcome}${a.pause ? ` after a pause of ${time(seconds(a.pause.total))}` : ''}`, quiet(a.reason))),
    attempt?.pause && pauseParts(attempt.pause, seconds(move.policy?.maxSilence)),
    attempt?.rounds && rounds(attempt),
    html('h3', {}, 'Cost'),
    table([
      ['memory', size(move.memory)],
      forecast && ['writes', speed(forecast.writeRate)],
      move.state === 'copying' && !move.inDoubt && [`round ${move.round ?? 1}`, `${size(move.left)} to go at ${speed(move.rate)}`],
      attempt && ['sent', `${size(attempt.sent)} in ${time(seconds(attempt.took))}`],
      seconds(attempt?.waited) >= 0.001 && ['waited for its links', time(seconds(attempt.waited))],
      attempt && ['throttle', attempt.throttle ? percent(attempt.throttle) : 'none'],
      move.attempts?.length > 1 && ['attempts', digits(move.attempts.length)],
      attempt?.frozen && attempt.digest && ['whole memory, read again', attempt.frozen === attempt.digest ? 'identical' : 'DIFFERENT'],
    ]));
}

function pauseParts(pause, limit) {
  const [stop, pages, commit, total] = [pause.stop, pause.pages, pause.commit, pause.total].map(seconds);
  const parts = [
    ['waiting', 'stop', stop],
    ['sea', `last pages, ${size(pause.sent)}`, pages],
    ['ink', 'commit', commit],
    ['committed', 'resume', Math.max(total - stop - pages - commit, 0)],
  ];
  return [
    html('h3', {}, `Pause: ${time(total)}${limit ? ` of the ${time(limit)} allowed` : ''}`),
    meter(parts.map(([state, , took]) => [state, took / Math.max(limit, total)])),
    html('div', {style: 'margin-top: 8px'}, table(parts.map(([state, name, took]) => [swatch(state, name), time(took)])))];
}

// The scale is logarithmic: a first round can be a million times the last.
function rounds(attempt) {
  const [width, height, page] = [byId('move').clientWidth, 110, 4096];
  const all = attempt.rounds.map((r, i) => ({state: 'sent', sent: number(r.sent), tip: `round ${i + 1}: ${size(r.sent)} in ${time(seconds(r.took))}`}));
  if (attempt.pause) all.push({state: 'sea', sent: number(attempt.pause.sent), tip: `while paused: ${size(attempt.pause.sent)}`});
  const top = Math.max(2 * page, ...all.map((r) => r.sent));
  const y = (bytes) => height * (1 - Math.log(1 + bytes / page) / Math.log(1 + top / page));
  const each = Math.min((width - gutter) / all.length, 44);
  return [
    html('h3', {}, `${count(attempt.rounds.length, 'round')} while it ran, and the last pages`),
    chart({width}, height,
      [16, 20, 24, 28, 32, 36].map((power) => 2 ** power).filter((bytes) => bytes <= top).map((bytes) =>
        [svg('line', {x1: gutter, x2: width, y1: y(bytes), y2: y(bytes)}), label(y(bytes), size(bytes))]),
      all.map((r, i) => svg('rect', {class: r.state, x: gutter + i * each, y: y(r.sent), width: each * 0.8, height: height - y(r.sent) + 1, rx: 1, 'data-tip': r.tip})))];
}
