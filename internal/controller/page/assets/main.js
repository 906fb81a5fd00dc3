// Asks the API once a second, or reads the answers saved in this file, and
// redraws what has changed. The address holds what is chosen: #job=ID&vm=NAME,
// or #tenant=NAME.

const saved = JSON.parse(byId('saved').textContent);
const link = (job, vm) => `#${new URLSearchParams(vm ? {job, vm} : {job})}`;
const wanted = (key) => new URLSearchParams(location.hash.slice(1)).get(key);

async function ask(method, request = {}) {
  if (saved) return saved.answers[request.id ? `${method} ${request.id}` : method] ?? {};
  const query = new URLSearchParams({connect: 'v1', encoding: 'json', message: JSON.stringify(request)});
  const response = await fetch(`ferry.v1.FerryService/${method}?${query}`, {cache: 'no-store', signal: AbortSignal.timeout(10000)});
  const answer = await response.json();
  if (!response.ok) throw new Error(answer.message);
  return answer;
}

// Redrawing 4,000 hosts for nothing would make hovering flicker.
const drawn = new Map();
function redraw(draw, ...data) {
  const key = JSON.stringify([innerWidth, data]);
  if (drawn.get(draw) !== key) draw(...data);
  drawn.set(draw, key);
}

let latest = {}; // empty until the API has answered

function draw() {
  if (!latest.hosts) return;
  const {hosts, jobs, job, lag, maintenances, rollouts} = latest;
  const moves = job?.moves ?? [];
  const move = moves.find((m) => m.vm === wanted('vm')) ?? (job && paused(job).at(-1)) ?? moves[0];
  redraw(drawRollout, rollouts[0]);
  redraw(drawStatus, maintenances, cordonsOf(hosts));
  redraw(drawJob, job, move);
  redraw(drawMove, move);
  redraw(drawFleet, hosts, job && {order: job.order});
  redraw(drawJobs, jobs, job && {order: job.order});
  if (lag) redraw(drawEndpoints, lag);
}

async function refresh() {
  try {
    const [{hosts = []}, {jobs = []}, lag, {maintenances = []}, {rollouts = []}] = await Promise.all([
      ask('ListHosts'), ask('ListJobs', {limit: 100}), ask('ListLagging'), ask('ListMaintenances'), ask('ListRollouts')]);
    const id = wanted('job') ?? (jobs.findLast((j) => !j.ended && !j.preparation) ?? jobs.findLast((j) => !j.ended) ?? jobs[0])?.order.id;
    latest = {hosts, jobs, lag, maintenances, rollouts, job: undefined};
    if (id) latest.job = (await ask('GetJob', {id})).job;
    byId('connection').className = '';
    replace('connection', saved ? `saved ${new Date(saved.at).toLocaleString('en-GB')}` : 'live');
  } catch (error) {
    byId('connection').className = 'broken';
    replace('connection', `not up to date: ${error.message}`);
  }
  draw();
}

// A tenant's history may be long, so it is asked for only now and then.
let askedOfTenant = {};
async function refreshTenant() {
  const [tenant, older] = [wanted('tenant'), wanted('older')];
  if (saved || (askedOfTenant.tenant === tenant && askedOfTenant.older === older && Date.now() - askedOfTenant.at < 10000)) return;
  const asked = (askedOfTenant = {tenant, older, at: Date.now()});
  const list = (pageSize, pageToken) => ask('ListMoves', {tenant, pageSize, pageToken});
  const moves = async () => {
    const [first, {moves, nextPageToken} = first] = await Promise.all([list(older ? 1 : 100), older ? list(100, older) : undefined]);
    return {...first, moves, nextPageToken};
  };
  const [{holds = []}, past] = await Promise.all([ask('ListVMHolds').catch(() => ({})), tenant && moves().catch((error) => ({error: error.message}))]);
  if (asked === askedOfTenant) redraw(drawTenant, tenant, past, holds);
}

byId('tenants').hidden = Boolean(saved);
byId('tenant-name').value = wanted('tenant') ?? '';
byId('tenant-name').addEventListener('change', ({target: {value}}) => location.replace(`#${new URLSearchParams({tenant: value.trim()})}`));
addEventListener('hashchange', refreshTenant);
addEventListener('hashchange', () => (wanted('job') === latest.job?.order.id ? draw() : refresh()));
addEventListener('resize', draw);

byId('find').addEventListener('input', ({target: {value}}) => {
  const moves = latest.job?.moves ?? [];
  const move = moves.find((m) => m.vm === value) ?? moves.find((m) => m.vm.includes(value));
  if (move) location.replace(link(latest.job.order.id, move.vm));
});

addEventListener('pointermove', ({target, clientX, clientY}) => {
  const tip = byId('tip');
  tip.textContent = target.closest?.('[data-tip]')?.dataset.tip ?? '';
  tip.hidden = !tip.textContent;
  tip.style.left = `${Math.min(clientX + 14, innerWidth - tip.offsetWidth - 8)}px`;
  tip.style.top = `${Math.min(clientY + 14, innerHeight - tip.offsetHeight - 8)}px`;
});

await Promise.all([refresh(), refreshTenant()]);
while (!saved) {
  await new Promise((wake) => setTimeout(wake, 1000));
  if (!document.hidden) await Promise.all([refresh(), refreshTenant()]);
}
