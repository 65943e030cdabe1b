// The privacy officer's view: what has left this bank, and the cap on it.

import {attempt, download, get, poll, send, session} from './api.js';
import {button, card, chip, facts, field, fill, form, h, hint, refill, table, typed} from './dom.js';
import {count, plural, time} from './format.js';

const PAGE = 30;

export function showPrivacy(view, signal) {
  const totals = h('div', {id: 'totals'});
  const byRun = h('div', {id: 'by-run'});
  const id = h('input', {id: 'left-id', required: true, autocomplete: 'off'});
  const cap = h('input', {id: 'cap-records', type: 'number', min: 0, required: true});
  let offset = 0;

  async function refresh() {
    const [log, {records}] = await Promise.all([get('disclosures', {offset, limit: PAGE}), get('cap')]);
    fill(totals, facts(
      ['Distinct records, all nights', count(log.distinctRecords)],
      ['Runs that disclosed any', count(log.totalRuns)],
      ['Cap for each run', records == null ? ['Default', h('small', {}, 'a tenth of the bank, from 5,000 to 100,000')] : count(records)]));
    const turn = pages => () => { offset += pages * PAGE; attempt(refresh); };
    refill(byRun, table('Disclosures by run', [
      ['Run', run => h('a', {id: `run-${run.run}`, href: `#runs/${run.run}`}, `Run ${run.run}`)],
      ['Snapshot', run => String(run.snapshot), 'number'],
      ['Records', run => count(run.records), 'number'],
      ['First left', run => time(run.first)],
      ['Last left', run => time(run.last)],
      ['Ids', run => button('Export CSV', () => attempt(() => download(`disclosures/runs/${run.run}`)), {id: `export-${run.run}`, class: 'link'})],
    ], log.runs), h('div', {class: 'pager'},
      button('Newer', turn(-1), {id: 'newer', disabled: offset === 0}),
      button('Older', turn(1), {id: 'older', disabled: offset + PAGE >= log.totalRuns})));
    return 10_000;
  }

  async function setCap(action) {
    await (action === 'reset' ? send('DELETE', 'cap') : send('PUT', 'cap', {}, {records: cap.valueAsNumber}));
    await refresh();
    return 'Saved.';
  }

  fill(view,
    h('section', {class: 'card'},
      h('div', {class: 'title'}, h('h1', {}, `What has left ${session.bank}`),
        h('span', {class: 'hint'}, 'From this bank’s own log, which is written before a record leaves')),
      totals),
    h('div', {class: 'halves'},
      card('Did this record ever leave?',
        form('left', async () => answer(await get('disclosures/record', {id: id.value})),
          field('Record id', id), h('button', {class: 'primary'}, 'Check'))),
      card('The cap',
        form('cap', setCap, field('Most records in one run', cap), h('button', {id: 'set-cap', class: 'primary'}, 'Set'),
          h('button', {id: 'reset-cap', value: 'reset', formnovalidate: true}, 'Reset')),
        hint('Only this bank can change it. A run that would pass it ends incomplete for all banks.'))),
    card('By run', byRun));
  poll(signal, refresh);
}

function answer({id, left, disclosures, to}) {
  if (!left) return h('p', {}, chip('committed', 'No'), ' ', typed(id, 'id'), ' has never left this bank.');
  return [
    h('p', {}, chip('incomplete', 'Yes'), ' ', typed(id, 'id'), ` left in ${plural(disclosures.length, 'run')}, `,
      `to the coordinators${to.length ? ` and through them to ${to.join(', ')}` : ''}.`),
    table('When it left', [
      ['Run', each => h('a', {href: `#runs/${each.run}`}, `Run ${each.run}`)],
      ['Snapshot', each => String(each.snapshot), 'number'],
      ['When', each => time(each.at)],
    ], disclosures),
  ];
}
