import { me } from '../api/session';
import type { Schemas } from '../api/types';
import { capital, duration, percent } from '../ui/format';

type Timeline = Schemas['Timeline'];
type Lane = Schemas['TimelineLane'];
type Track = Schemas['LaneTrack'];

/** From the bottom of a lane to its top. */
export const ACTIVITIES = [
  ['computing', 'Computing'],
  ['sending', 'Sending'],
  ['disk', 'On disk'],
  ['lostToHost', 'Lost to the host'],
  ['otherPrograms', 'Other programs'],
  ['waiting', 'Waiting'],
] as const;

const TICKS = [0, 0.5, 1];

export function moment(seconds: number) {
  const size = Math.abs(seconds);
  return (seconds < 0 ? '−' : '') + (size < 90 ? `${size.toFixed(2)} s` : duration(size));
}

interface Stretch {
  title: string;
  from: number;
  to: number;
}

/** Hours may lie between the loads and the run, so each has its own axis. */
function stretchesOf({ phases, seconds }: Timeline): Stretch[] {
  const run = { title: 'The run', from: 0, to: Math.max(seconds, 0.001) };
  const loads = phases.filter((phase) => phase.began < 0);
  const from = Math.min(...loads.map((phase) => phase.began));
  const to = Math.max(...loads.map((phase) => phase.last));
  return from < to ? [{ title: 'The loads', from, to }, run] : [run];
}

/** The chart: a strip for each bank or machine, with what its cores did at each moment. */
export function Lanes({ timeline }: { timeline: Timeline }) {
  const stretches = stretchesOf(timeline);
  const classes = ['lanes', stretches.length > 1 && 'with-loads', timeline.lanes.length > 20 && 'many'];
  return (
    <div className={classes.filter(Boolean).join(' ')}>
      <span />
      {stretches.map(({ title, from, to }) => (
        <div key={title} className="axis hint">
          {TICKS.map((part) => (
            <span key={part}>{part === 0.5 ? title : moment(from + part * (to - from))}</span>
          ))}
        </div>
      ))}
      {timeline.lanes.map((lane) => (
        <div key={lane.name} className="lane">
          <span className={lane.name === me().bank ? 'own' : undefined}>
            {lane.name} {lane.silent && <small>no record</small>}
          </span>
          {stretches.map((stretch) => (
            <Strip key={stretch.title} timeline={timeline} lane={lane} stretch={stretch} />
          ))}
        </div>
      ))}
    </div>
  );
}

function Strip({ timeline, lane, stretch }: { timeline: Timeline; lane: Lane; stretch: Stretch }) {
  const { from, to } = stretch;
  const across = (time: number) => (time - from) / (to - from);
  const ends = lane.phases.filter(({ began }) => began < 0 === from < 0);
  const isLast = (name: string) =>
    timeline.lanes.length > 1 && timeline.phases.some((phase) => phase.name === name && phase.lastOne === lane.name);
  const { shares } = lane;
  const description = [
    `${lane.name}, ${stretch.title.toLowerCase()}`,
    ...(shares && from === 0 ? ACTIVITIES.map(([kind, title]) => `${title} ${percent(shares[kind])}`) : []),
    ...ends.map(({ name, finished }) => `${capital(name)} ended at ${moment(finished)}`),
  ].join('\n');
  return (
    <svg viewBox="0 0 1 1" preserveAspectRatio="none" role="img">
      <title>{description}</title>
      {ACTIVITIES.map(([kind], layer) => (
        <path key={kind} className={kind} d={lane.tracks.map((track) => boxes(track, layer, across)).join('')} />
      ))}
      {ends.map(({ name, finished }) => (
        <path key={name} className="end" d={`M${across(finished)} 0V${isLast(name) ? 1 : 0.3}`} />
      ))}
    </svg>
  );
}

/** One activity's box in each slice, on top of those before it. */
function boxes(track: Track, layer: number, across: (time: number) => number) {
  const height = (slice: number, layers: number) =>
    1 - ACTIVITIES.slice(0, layers).reduce((sum, [kind]) => sum + (track[kind][slice] ?? 0), 0);
  return track.waiting
    .map((_, slice) => {
      const left = track.from + slice * track.sliceSeconds;
      const right = Math.min(track.to, left + track.sliceSeconds);
      const [bottom, top] = [height(slice, layer), height(slice, layer + 1)];
      return top < bottom ? `M${across(left)} ${bottom}H${across(right)}V${top}H${across(left)}Z` : '';
    })
    .join('');
}
