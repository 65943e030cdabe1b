// The tests generate 'openapi' from the server's /openapi.json. The bundler needs no types.
import type { components, paths } from 'openapi';

export type Schemas = components['schemas'];
export type Run = Schemas['Run'];
export type Row = Schemas['Row'];
export type Verdict = Schemas['Verdict'];
export type VerdictKind = Verdict['verdict'];
export type Role = Schemas['Account']['roles'][number];

type Method = 'get' | 'put' | 'post' | 'patch' | 'delete';

/** An operation that the server has, such as 'GET /v1/runs/{run}'. */
export type Route = {
  [P in keyof paths]: {
    [M in Method]: paths[P][M] extends { responses: unknown } ? `${Uppercase<M>} ${P}` : never;
  }[Method];
}[keyof paths];

type Operation<R> = R extends `${infer M} ${infer P extends keyof paths}` ? paths[P][Lowercase<M> & Method] : never;

type Json<T> = T extends { content: { 'application/json': infer Value } } ? Value : never;

export type Input<R> = (Operation<R> extends { parameters: infer P } ? Omit<P, 'header' | 'cookie'> : never) &
  (Operation<R> extends { requestBody: infer B } ? { body: [Json<B>] extends [never] ? File : Json<B> } : unknown);

export type Answer<R> = Operation<R> extends { responses: infer A } ? Json<A[Exclude<keyof A, 'default'>]> : never;
