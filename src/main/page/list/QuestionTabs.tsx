import { useConnection } from '../shell/connection';
import { questionsOf } from './questions';

/** Nothing, unless there are several questions. Without a known name, the first is current. */
export function QuestionTabs({ name, linkTo }: { name?: string; linkTo: (name: string) => string }) {
  const names = questionsOf(useConnection().status).map((each) => each.name);
  const current = names.find((each) => each === name) ?? names[0];
  return (
    names.length > 1 && (
      <nav className="tabs" aria-label="Lists">
        {names.map((each) => (
          <a key={each} href={linkTo(each)} aria-current={each === current ? 'page' : undefined}>
            {each}
          </a>
        ))}
      </nav>
    )
  );
}
