// The two plots, drawn by uPlot in the page's colors.

import uPlot from './uplot.js';
import {h} from './dom.js';
import {compact, count, score} from './format.js';

const HEIGHT = 170;
// A function, so that a redraw follows a change between light and dark.
const color = name => () => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);
const shown = (_, value) => value == null ? '' : score(value);

/** Ticks at 1, 2 and 5 over a few decades, and at powers of ten over more. */
function logTicks(_plot, _axis, least, most) {
  const decades = Math.log10(most / least);
  const ticks = [];
  for (let power = Math.floor(Math.log10(least)); 10 ** power <= most; power += Math.ceil(decades / 5)) {
    ticks.push(...(decades < 2 ? [1, 2, 5] : [1]).map(step => step * 10 ** power));
  }
  return ticks.filter(tick => tick >= least && tick <= most);
}

/** An element that keeps a plot as wide as itself, and frees it when it leaves the page. */
function plot(description, xLabel, series, data, logarithmic) {
  const element = h('div', {class: 'plot', role: 'img', 'aria-label': description});
  const axis = {stroke: color('soft'), grid: {stroke: color('line'), width: 1}, ticks: {show: false}, font: '12px system-ui, sans-serif'};
  const options = {
    height: HEIGHT,
    padding: [8, 24, 0, 0],
    scales: {x: {time: false}, y: logarithmic ? {distr: 3, range: (_, least, most) => [least / 1.4, most * 1.2]} : {}},
    axes: [
      {...axis, size: 26, grid: {show: false}, incrs: [1, 2, 5, 10, 20, 50, 100, 200, 500, 1e3, 2e3, 5e3, 1e4, 2e4, 5e4]},
      {...axis, size: 52, space: 24, values: (_, ticks) => ticks.map(compact), ...logarithmic && {splits: logTicks, filter: (_, ticks) => ticks}},
    ],
    series: [{label: xLabel, value: (_, x) => x == null ? '' : count(x)}, ...series],
    cursor: {y: false},
  };
  let drawn;
  const scheme = matchMedia('(prefers-color-scheme: dark)');
  scheme.onchange = () => drawn?.redraw();
  const observer = new ResizeObserver(() => {
    if (!element.isConnected) {
      drawn?.destroy();
      observer.disconnect();
      scheme.onchange = null;
    } else if (drawn) drawn.setSize({width: element.clientWidth, height: HEIGHT});
    else drawn = new uPlot({...options, width: element.clientWidth}, data, element);
  });
  observer.observe(element);
  return element;
}

/** Scores by rank, with one bank's records as dots. */
export function scorePlot(outliers, bank) {
  const [first, last] = [outliers[0].score, outliers.at(-1).score];
  const dots = color('own');
  return plot(`Scores fall from ${score(first)} at rank 1 to ${score(last)} at rank ${outliers.length}.`, 'Rank', [
    {label: 'Score', stroke: color('accent'), width: 2, points: {show: false}, value: shown},
    {label: bank, stroke: dots, paths: () => null, points: {show: true, size: 6, fill: dots}, value: shown},
  ], [
    outliers.map(row => row.rank),
    outliers.map(row => row.score),
    outliers.map(row => row.bank === bank ? row.score : null),
  ], last > 0 && first > 10 * last);
}

export function cutoffPlot(cutoffs) {
  return plot(`The cut-off rose from ${score(cutoffs[0])} to ${score(cutoffs.at(-1))}.`, 'Step',
    [{label: 'Cut-off', stroke: color('accent'), width: 2, points: {show: true, size: 6}, value: shown}],
    [cutoffs.map((_, i) => i + 1), cutoffs], false);
}
