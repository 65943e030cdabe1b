# Many exports end a gateway

The tester of strain, a model, had 200 analysts export a list of 100,000 at once from a gateway with 1 GB of heap. The gateway, a Raft member, ran out of memory.

Each request built its rows and its file on the heap, and nothing limited how many did. Exports now share a quarter of the heap (`ExportRoom`), from their making until their last byte is sent.
One that finds no room within 30 s gets 429. A fixed number at a time would have let two slow readers stop all small exports.

Test: `ExportRoomTest`, of the new class, so only the script was seen to fail. On a small heap the largest exports are made one after the other.
