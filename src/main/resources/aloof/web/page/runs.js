// One run, live while it lasts, and the history of all of them.

import {attempt, get, poll, send, session} from './api.js';
import {banksOf} from './banner.js';
import {cutoffPlot} from './chart.js';
import {bar, button, card, chip, facts, field, fill, form, h, hint, refill, table} from './dom.js';
import {bytes, capital, count, duration, score, time} from './format.js';

const PAGE = 30;
const statusChip = run => chip(run.status, capital(run.status));

export function showRuns(view, signal, askedRun) {
  const detail = h('div', {id: 'run', class: 'view'});
  const history = h('div', {id: 'history'});
  const plot = h('div', {id: 'cutoffs'});
  fill(view, detail, card('History', history), session.may('operator') && card('Start a run', starter()));
  const drawn = new Map();
  let offset = 0;

  /** Redraws only what changed, so that a reader's selection and pointer are left alone. */
  function draw(element, data, content) {
    if (drawn.get(element) === JSON.stringify(data)) return;
    drawn.set(element, JSON.stringify(data));
    refill(element, content());
  }

  async function refresh() {
    const {runs} = await get('runs', {offset, limit: PAGE + 1});
    const run = askedRun ? await get(`runs/${askedRun}`) : offset ? (await get('runs', {limit: 1})).runs[0] : runs[0];
    const cutoffs = run?.cutoffs ?? [];
    draw(plot, cutoffs, () => cutoffs.length ? cutoffPlot(cutoffs) : hint('There is a cut-off once enough records have exact scores.'));
    const now = run?.status === 'running' ? (await get('status')).now : null;
    draw(detail, [run, now], () => run ? describe(run, now, plot) : h('section', {class: 'card'}, h('h1', {}, 'No run yet')));
    const turn = pages => () => { offset += pages * PAGE; attempt(refresh); };
    draw(history, [runs, run?.run], () => [historyTable(runs.slice(0, PAGE), run), h('div', {class: 'pager'},
      button('Newer', turn(-1), {id: 'newer', disabled: offset === 0}),
      button('Older', turn(1), {id: 'older', disabled: runs.length <= PAGE}))]);
    return now ? 700 : 3000;
  }

  poll(signal, refresh);
}

function describe(run, now, plot) {
  const awaited = run.waitingFor ?? [];
  const cancel = () => confirm(`Cancel run ${run.run} for all banks?`) && attempt(() => send('POST', `runs/${run.run}/cancel`));
  return [
    h('section', {class: 'card'},
      h('div', {class: 'title'}, h('h1', {}, `Run ${run.run}`), statusChip(run),
        h('span', {class: 'hint'}, `${run.audit ? `Audit of run ${run.audit.run}` : capital(run.method)}, top ${count(run.top)}, ${run.neighbors} neighbors, asked for by ${run.requestedBy} on ${time(run.requestedAt)}`),
        run.status === 'committed' && session.may('analyst') && h('a', {class: 'end', href: `#list/${run.run}`}, 'Open its list'),
        now && session.may('operator') && button('Cancel', cancel, {id: 'cancel', class: 'end'})),
      run.reason && h('p', {class: `notice ${run.status}`}, run.reason),
      facts(
        ['Snapshot', String(run.snapshot)],
        awaited.length ? [now ? 'Waiting for' : 'Waited for', awaited.join(', ')] : run.status === 'committed' && ['Covers', banksOf(run)],
        ['Time', now ? [duration(Math.max(0, new Date(now) - new Date(run.requestedAt)) / 1000), h('small', {}, `deadline ${time(run.deadline)}`)] : duration(run.seconds)],
        ['Rounds', String(run.rounds)],
        ['Cut-off', run.cutoffs?.length ? score(run.cutoffs.at(-1)) : '–'],
        ['Disclosed', [count(run.disclosedRecords), run.records > 0 && h('small', {}, `of ${count(run.records)}`)]],
        ['Between sites', bytes(run.crossSiteBytes)])),
    h('div', {class: 'halves'},
      h('div', {class: 'view'}, card('Records on each rung', rungTable(run.rungs)),
        run.phases.length > 0 && card('Where the time went', phaseTable(run.phases))),
      h('div', {class: 'view'}, card('The cut-off’s rise', plot), card('By bank', bankTable(run.banks, awaited)))),
  ];
}

function rungTable(rungs) {
  if (!rungs.length) return hint('No bank has reported its bounds yet.');
  // One rung often settles nearly everything, and would flatten the others on a linear scale.
  const most = Math.log1p(Math.max(...rungs.map(rung => Math.max(rung.open, rung.settled))));
  return [table('Rungs', [
    ['Rung', rung => capital(rung.name)],
    ['Still open', rung => [count(rung.open), bar([Math.log1p(rung.open) / most, 'own'])], 'number'],
    ['Settled', rung => [count(rung.settled), bar([Math.log1p(rung.settled) / most, 'accent'])], 'number'],
    ['Compute', rung => duration(rung.seconds), 'number'],
  ], rungs, rung => ({class: rung.open + rung.settled === 0 && 'idle'})), hint('A record is settled once a bound puts it behind the cut-off. Bars are logarithmic.')];
}

function phaseTable(phases) {
  const most = Math.max(...phases.map(phase => phase.seconds));
  return table('Phases', [
    ['Phase', phase => capital(phase.name)],
    ['Time', phase => [duration(phase.seconds), bar([phase.seconds / most, 'accent'])], 'number'],
  ], phases);
}

function bankTable(banks, awaited) {
  const most = Math.max(...banks.flatMap(bank => [bank.bytesSent, bank.bytesReceived]));
  return table('Banks', [
    ['Bank', bank => [bank.bank, ' ', awaited.includes(bank.bank) && chip('incomplete', 'Awaited')], 'bank'],
    ['Records', bank => count(bank.records), 'number'],
    ['Disclosed', bank => count(bank.disclosedRecords), 'number'],
    ['Sent', bank => [bytes(bank.bytesSent), bar([bank.bytesSent / most, 'accent'])], 'number'],
    ['Received', bank => [bytes(bank.bytesReceived), bar([bank.bytesReceived / most, 'accent'])], 'number'],
  ], banks, bank => ({class: bank.bank === session.bank && 'own'}));
}

const historyTable = (runs, shown) => table('Runs', [
  ['Run', run => h('a', {id: `run-${run.run}`, href: `#runs/${run.run}`}, `Run ${run.run}`)],
  ['Status', run => [statusChip(run), run.audit && h('small', {}, ` audit of run ${run.audit.run}`)]],
  ['Started', run => time(run.requestedAt)],
  ['Snapshot', run => String(run.snapshot), 'number'],
  ['Records', run => count(run.records), 'number'],
  ['Time', run => run.status === 'running' ? '' : duration(run.seconds), 'number'],
  ['Disclosed', run => count(run.disclosedRecords), 'number'],
  ['Between sites', run => bytes(run.crossSiteBytes), 'number'],
], runs, run => ({'aria-current': run.run === shown?.run && 'true'}));

function starter() {
  const input = (id, value, max) => h('input', {id, type: 'number', min: 1, max, value, required: true});
  const [top, neighbors, minutes] = [input('top', 1000, 100_000), input('neighbors', 50, 1000), input('minutes', 360, 10_080)];
  return form('start', async () => {
    const run = await send('POST', 'runs', {}, {
      top: top.valueAsNumber, neighbors: neighbors.valueAsNumber, deadlineSeconds: 60 * minutes.valueAsNumber});
    location.hash = `#runs/${run.run}`;
  }, field('Top', top), field('Neighbors', neighbors), field('Deadline in minutes', minutes),
  h('button', {id: 'start-run', class: 'primary'}, 'Cut a snapshot and run'));
}
