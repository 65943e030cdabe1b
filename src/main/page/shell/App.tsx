import { type ComponentType, useEffect } from 'react';
import { AccessView } from '../access/AccessView';
import { ReadersView } from '../access/ReadersView';
import { me, session } from '../api/session';
import type { Role } from '../api/types';
import { ListView, lastFilters } from '../list/ListView';
import { LoadsView } from '../loads/LoadsView';
import { PrivacyView } from '../privacy/PrivacyView';
import { RunsView } from '../runs/RunsView';
import { SearchView } from '../search/SearchView';
import { useTitle } from '../ui/hooks';
import { Typed } from '../ui/parts';
import { unsavedWork } from '../ui/unsaved';
import { OutcomesView } from '../verdicts/OutcomesView';
import { VerdictsView } from '../verdicts/VerdictsView';
import { Connected } from './connection';
import { useCursorsReturn } from './cursor';
import { adjust, link, usePlace } from './place';
import { SignInView } from './SignInView';
import { signOut } from './signIn';

interface Section {
  name: string;
  title: string;
  roles: Role[];
  View: ComponentType;
}

const SECTIONS: Section[] = [
  { name: 'list', title: 'List', roles: ['analyst'], View: ListView },
  { name: 'search', title: 'Search', roles: ['analyst'], View: SearchView },
  { name: 'verdicts', title: 'Verdicts', roles: ['analyst'], View: VerdictsView },
  { name: 'outcomes', title: 'Outcomes', roles: ['analyst'], View: OutcomesView },
  { name: 'privacy', title: 'Privacy', roles: ['auditor'], View: PrivacyView },
  { name: 'readers', title: 'Readers', roles: ['auditor'], View: ReadersView },
  { name: 'runs', title: 'Runs', roles: ['analyst', 'loader', 'operator', 'auditor'], View: RunsView },
  { name: 'loads', title: 'Loads', roles: ['loader', 'operator'], View: LoadsView },
  { name: 'access', title: 'Access', roles: ['operator', 'auditor'], View: AccessView },
];

const Brand = () => (
  <span className="brand">
    <img src="/icon.svg" alt="" width="22" height="22" />
    aloof
  </span>
);

export function App() {
  const { token } = session.use();
  if (token) return <SignedIn key={token} />;
  return (
    <>
      <header className="top">
        <Brand />
      </header>
      <SignInView />
    </>
  );
}

function SignedIn() {
  const { bank, name, may } = me();
  const { section } = usePlace();
  const filters = lastFilters.use();
  const allowed = SECTIONS.filter((each) => may(...each.roles));
  const shown = allowed.find((each) => each.name === section) ?? (allowed[0] as Section);
  useTitle(`${shown.title} · ${bank}`);
  useCursorsReturn();

  useEffect(() => {
    if (section !== shown.name) adjust({}, { section: shown.name });
  }, [section, shown]);

  function leave() {
    const unsaved = unsavedWork().join(', and ');
    if (!unsaved || confirm(`Sign out and discard ${unsaved}?`)) void signOut();
  }

  return (
    <>
      <header className="top">
        <Brand />
        <span className="own-bank">{bank}</span>
        <nav aria-label="Sections">
          {allowed.map((each) => (
            <a
              key={each.name}
              href={link(each.name, undefined, each.name === 'list' ? filters : {})}
              aria-current={each === shown ? 'page' : undefined}
            >
              {each.title}
            </a>
          ))}
        </nav>
        <span id="who">
          <Typed>{name}</Typed>
          <button type="button" id="sign-out" onClick={leave}>
            Sign out
          </button>
        </span>
      </header>
      <Connected>
        <shown.View />
      </Connected>
    </>
  );
}
