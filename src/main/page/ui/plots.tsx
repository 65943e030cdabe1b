import { useEffect, useMemo, useRef } from 'react';
import uPlot from 'uplot';
import type { Schemas } from '../api/types';
import { compact, count, score } from './format';

const HEIGHT = 160;
const WHOLE_STEPS = [0, 1, 2, 3, 4].flatMap((power) => [1, 2, 5].map((step) => step * 10 ** power));

// A function, so that a redraw follows a change between light and dark.
const color = (name: string) => () => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);
const value = (_: uPlot, y: number | null) => (y === null ? '' : score(y));

/** Ticks at 1, 2 and 5 over a few decades, and at powers of ten over more. */
function logTicks(_plot: uPlot, _axis: number, least: number, most: number) {
  const decades = Math.log10(most / least);
  const ticks: number[] = [];
  for (let power = Math.floor(Math.log10(least)); 10 ** power <= most; power += Math.ceil(decades / 5)) {
    ticks.push(...(decades < 2 ? [1, 2, 5] : [1]).map((step) => step * 10 ** power));
  }
  return ticks.filter((tick) => tick >= least && tick <= most);
}

interface Drawing {
  description: string;
  across: string;
  series: uPlot.Series[];
  data: uPlot.AlignedData;
  logarithmic?: boolean;
}

function options({ across, series, logarithmic }: Drawing, width: number): uPlot.Options {
  const axis = {
    stroke: color('soft'),
    grid: { stroke: color('line'), width: 1 },
    ticks: { show: false },
    font: '12px system-ui, sans-serif',
  };
  return {
    width,
    height: HEIGHT,
    padding: [8, 20, 0, 0],
    scales: {
      x: { time: false },
      y: logarithmic ? { distr: 3, range: (_, least, most) => [least / 1.4, most * 1.2] } : {},
    },
    axes: [
      { ...axis, size: 26, grid: { show: false }, incrs: WHOLE_STEPS },
      {
        ...axis,
        size: 48,
        space: 24,
        values: (_, ticks) => ticks.map(compact),
        ...(logarithmic && { splits: logTicks, filter: (_, ticks) => ticks }),
      },
    ],
    series: [{ label: across, value: (_, x: number | null) => (x === null ? '' : count(x)) }, ...series],
    cursor: { y: false },
  };
}

function Plot({ drawing }: { drawing: Drawing }) {
  const frame = useRef<HTMLDivElement>(null);
  useEffect(() => {
    const element = frame.current as HTMLDivElement;
    const plot = new uPlot(options(drawing, element.clientWidth), drawing.data, element);
    const sizes = new ResizeObserver(() => plot.setSize({ width: element.clientWidth, height: HEIGHT }));
    sizes.observe(element);
    const scheme = matchMedia('(prefers-color-scheme: dark)');
    scheme.onchange = () => plot.redraw();
    return () => {
      scheme.onchange = null;
      sizes.disconnect();
      plot.destroy();
    };
  }, [drawing]);
  return <div className="plot" role="img" aria-label={drawing.description} ref={frame} />;
}

/** Scores by rank, with one bank's records as dots and a ring around the open one. */
export function ScorePlot({ outliers, bank, rank }: { outliers: Schemas['Outlier'][]; bank: string; rank?: number }) {
  const drawing = useMemo((): Drawing => {
    const scores = outliers.map((row) => row.score);
    const [first = 0, last = 0] = [scores[0], scores.at(-1)];
    const dots = color('own');
    return {
      description: `Scores fall from ${score(first)} at rank 1 to ${score(last)} at rank ${scores.length}.`,
      across: 'Rank',
      series: [
        { label: 'Score', stroke: color('accent'), width: 2, points: { show: false }, value },
        { label: bank, stroke: dots, paths: () => null, points: { show: true, size: 6, fill: dots }, value },
        {
          class: 'unlisted',
          stroke: color('ink'),
          paths: () => null,
          points: { show: true, size: 14, width: 2, fill: 'transparent' },
        },
      ],
      data: [
        outliers.map((row) => row.rank),
        scores,
        outliers.map((row) => (row.bank === bank ? row.score : null)),
        outliers.map((row) => (row.rank === rank ? row.score : null)),
      ],
      logarithmic: last > 0 && first > 10 * last,
    };
  }, [outliers, bank, rank]);
  return <Plot drawing={drawing} />;
}

export function CutoffPlot({ cutoffs }: { cutoffs: number[] }) {
  const drawing = useMemo(
    (): Drawing => ({
      description: `The cut-off rose from ${score(cutoffs[0] ?? 0)} to ${score(cutoffs.at(-1) ?? 0)}.`,
      across: 'Step',
      series: [{ label: 'Cut-off', stroke: color('accent'), width: 2, points: { show: true, size: 6 }, value }],
      data: [cutoffs.map((_, step) => step + 1), cutoffs],
    }),
    [cutoffs],
  );
  return <Plot drawing={drawing} />;
}
