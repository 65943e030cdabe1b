// The bank's storage, its loads, and uploading a file.

import {get, poll, send, session} from './api.js';
import {card, chip, facts, field, fill, form, h, hint, refill, table, typed} from './dom.js';
import {bytes, count, plural, time} from './format.js';

export function showLoads(view, signal) {
  const health = h('section', {id: 'storage', class: 'card'});
  const history = h('div', {id: 'loads'});

  async function refresh() {
    const [{storage}, {loads}] = await Promise.all([get('status'), get('loads')]);
    const machines = storage.machines.filter(machine => !machine.retired);
    const down = machines.filter(machine => !machine.up).map(machine => machine.name);
    fill(health,
      h('div', {class: 'title'}, h('h1', {}, `${session.bank}’s storage`),
        storage.survivable ? chip('committed', 'Can lose a machine') : chip('incomplete', 'Cannot lose a machine'),
        h('span', {class: 'hint'}, storage.summary)),
      facts(
        ['Machines up', [`${machines.length - down.length} of ${machines.length}`, down.length > 0 && h('small', {}, `down: ${down.join(', ')}`)]],
        ['Position', count(storage.position)],
        ['Stored', bytes(storage.bytes)]));
    refill(history, table('Loads', [
      ['Acknowledged', load => time(load.at)],
      ['Key', load => typed(load.key, 'id')],
      ['Rows', load => count(load.rows), 'number'],
      ['New', load => count(load.new ?? 0), 'number'],
      ['Replaced', load => count(load.replaced ?? 0), 'number'],
      ['Deleted', load => count(load.deleted ?? 0), 'number'],
      ['Position', load => count(load.position), 'number'],
    ], loads));
    return 10_000;
  }

  fill(view, health, session.may('loader') && card('Load a file', uploader(refresh)), card('The last 100 loads', history));
  poll(signal, refresh);
}

function uploader(refresh) {
  // One key for each chosen file, so that pressing Load again after a lost answer loads it once.
  let key;
  const file = h('input', {id: 'file', type: 'file', required: true, onchange: () => { key = crypto.randomUUID(); }});
  return [form('upload', async action => {
    const receipt = await send('POST', 'loads', {key, dryRun: action === 'check'}, file.files[0]);
    await refresh();
    return [
      h('p', {}, action === 'check' ? `${plural(receipt.rows, 'row')} can be loaded. Nothing was stored.`
        : `Stored ${plural(receipt.rows, 'row')} at position ${count(receipt.position)}: ${count(receipt.new)} new, ${count(receipt.replaced)} replaced.`),
      [...receipt.warnings, ...receipt.notes].map(message => h('p', {class: 'notice warn'}, typed(message))),
    ];
  }, field('Parquet or CSV file', file), h('button', {id: 'load', class: 'primary'}, 'Load'), h('button', {id: 'check', value: 'check'}, 'Check only')),
  hint('All or nothing, up to 1 GiB. An id that is already stored is replaced.')];
}
