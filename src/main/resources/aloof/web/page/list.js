// The analyst's list: filters, rows, the plot and exports.

import {attempt, download, get, poll, session} from './api.js';
import {headline, notices} from './banner.js';
import {scorePlot} from './chart.js';
import {button, card, chip, field, fill, h, hint, refill, select, table, typed} from './dom.js';
import {count, score} from './format.js';
import {CHANGES, VERDICTS, recordPanel} from './record.js';

const PAGE = 50;

export function showList(view, signal, askedRun) {
  const warnings = h('div', {id: 'notices', 'aria-live': 'polite'});
  const body = h('div', {class: 'view'});
  fill(view, warnings, body);
  let list;
  let said;
  poll(signal, async () => {
    const status = await get('status');
    if (!status.latestCommitted) {
      fill(body, h('section', {class: 'card'}, h('h1', {}, 'No committed list yet'),
        hint('A list appears here once a run has covered every bank.')));
    } else {
      // Once shown, a list stays: a newer one is announced and never swapped in under the reader.
      list ??= await openList(body, signal, askedRun ?? status.latestCommitted.run);
      await list.refresh(status);
    }
    const news = fill(h('div'), notices(status, list?.run()));
    if (said !== news.textContent) {
      said = news.textContent;
      fill(warnings, [...news.children]);
    }
    return list?.pending() || status.running.length ? 1500 : 5000;
  });
}

async function openList(body, signal, run) {
  const path = `results/${run}`;
  const filter = {bank: '', change: 'listed', verdict: '', ...JSON.parse(sessionStorage.getItem('filter'))};
  const result = await get(path);
  if (!result.outliers) throw new Error(`Run ${run} is ${result.status} and has no list.`);
  if (!result.banks.some(each => each.bank === filter.bank)) filter.bank = '';
  let offset = 0;
  let review;
  let drawn;
  let opened;
  let newestRequest = 0;

  const top = h('section', {id: 'headline', class: 'card'});
  const plot = h('div', {id: 'plot'});
  const filters = h('div', {class: 'controls'});
  const rows = h('div', {id: 'rows'});
  const panel = recordPanel(path, signal, load);
  fill(body, top, h('div', {class: 'columns'},
    h('div', {class: 'view'}, card('Scores by rank', plot),
      h('section', {class: 'card'}, filters, rows)),
    panel.element));

  async function load() {
    const request = ++newestRequest;
    const answer = await get(`${path}/review`, {...filter, offset, limit: PAGE});
    if (request !== newestRequest) return;
    review = answer;
    if (offset > 0 && offset >= review.total) {
      offset = Math.max(0, offset - PAGE);
      await load();
    } else if (drawn !== JSON.stringify([filter, review])) {
      drawn = JSON.stringify([filter, review]);
      drawFilters();
      drawRows();
    }
  }

  function change(values) {
    Object.assign(filter, values);
    sessionStorage.setItem('filter', JSON.stringify(filter));
    offset = 0;
    if ('bank' in values) drawPlot();
    attempt(load);
  }

  function drawPlot() {
    fill(plot, scorePlot(result.outliers, filter.bank || session.bank));
  }

  function drawFilters() {
    const others = result.banks.map(each => each.bank).filter(bank => bank !== session.bank);
    const banks = [['', 'All banks'], [session.bank, `${session.bank} (yours)`], ...others.map(bank => [bank, bank])];
    const exporter = format => button(format.toUpperCase(),
      () => attempt(() => download(`${path}/export`, {...filter, format})),
      {id: `export-${format}`, 'aria-label': `Export as ${format.toUpperCase()}`});
    const group = (label, buttons, kind = '') => h('div', {class: `field ${kind}`, role: 'group', 'aria-label': label},
      h('span', {}, label), h('div', {class: 'segments'}, buttons));
    refill(filters,
      field('Bank', select('filter-bank', banks, filter.bank, bank => change({bank}))),
      group('Since last night', Object.entries({listed: 'Listed', ...CHANGES}).map(([kind, label]) =>
        button([label, ' ', h('small', {}, count(review.counts[kind]))], () => change({change: kind}),
          {id: `change-${kind}`, 'aria-pressed': String(filter.change === kind)}))),
      field('Verdict', select('filter-verdict', [['', 'Any'], ['none', 'None yet'], ...Object.entries(VERDICTS)],
        filter.verdict, verdict => change({verdict}))),
      group('Export', [exporter('csv'), exporter('json')], 'end'));
  }

  function open(row) {
    opened = row.id;
    drawRows();
    panel.open(row.id);
  }

  function drawRows() {
    const own = row => row.bank === session.bank;
    const waiting = row => own(row) && row.rank && review.explanations === 'pending' && '…';
    const drivers = names => h('span', {title: names}, names);
    const turn = pages => () => { offset += pages * PAGE; attempt(load); };
    refill(rows, review.total === 0 ? h('p', {class: 'empty'}, 'No record matches these filters.') : [
      table('Records', [
        ['Rank', row => row.rank ? count(row.rank) : h('span', {class: 'hint'}, `was ${count(row.previousRank)}`), 'number'],
        ['Bank', row => row.bank, 'bank'],
        ['Id', row => own(row)
          ? button(typed(row.id, 'id'), () => open(row), {class: 'link', id: `open-${row.rank ?? -row.previousRank}`})
          : typed(row.id, 'id')],
        [filter.change === 'dropped' ? 'Last score' : 'Score', row => score(row.score), 'number'],
        ['Change', row => row.change && chip(row.change, CHANGES[row.change])],
        ['Own-bank score', row => row.ownBankScore == null ? waiting(row) || '' : score(row.ownBankScore), 'number'],
        ['Driven by', row => row.drivers && drivers(row.drivers.map(driver => driver.name).join(', ')), 'drivers'],
        ['Verdict', row => row.verdict && chip(row.verdict.verdict, VERDICTS[row.verdict.verdict])],
      ], review.rows, row => ({class: own(row) && 'own', 'aria-current': own(row) && row.id === opened && 'true'})),
      h('div', {class: 'pager'},
        h('span', {id: 'range', class: 'hint'}, `${count(offset + 1)}–${count(offset + review.rows.length)} of ${count(review.total)}`),
        button('Previous', turn(-1), {id: 'previous', disabled: offset === 0}),
        button('Next', turn(1), {id: 'next', disabled: offset + PAGE >= review.total})),
    ], review.reason && hint(`Own-bank scores are not available. ${review.reason}`));
  }

  drawPlot();
  return {
    run: () => review.run,
    pending: () => review.explanations === 'pending',
    async refresh(status) {
      await load();
      const fresh = fill(h('div'), headline(status, review));
      if (fresh.textContent !== top.textContent) fill(top, [...fresh.children]);
    },
  };
}
