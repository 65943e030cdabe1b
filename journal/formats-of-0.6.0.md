# The formats of 0.6.0

Many of this release's fixes change what is stored or sent. We decided them together, so that each version is raised once.
The fixture `format-5.zip` was made with 9b6bd42f before any changed.

| Format | To | Why |
|---|---|---|
| Calls and the link | 6 | New calls and fields. Old peers are refused, so no code serves them |
| Feature level | 6 | Commands whose new fields change what they do |
| Pieces | 3 | Each check depends on its piece's name. Old pieces open as they are |
| The folder `index` | 4 | Indexes and proofs of the old kernels can be wrong, and must not be read |
| Catalog, ledger, disclosure log | One higher, if their state gains a field | A release that would drop the field must refuse the state |
| Configs, schema files, backups' folders, tokens and verdicts | Unchanged | Optional fields suffice |

Logs are replayed, so an old entry keeps its meaning. A new refusal goes into the leader or the command. Where `apply` must
change, it depends on a field that old entries lack.

We rejected rewriting old pieces at the upgrade. It would need room and hours at a large bank, to guard against a misdirected write.
