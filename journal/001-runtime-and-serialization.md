# Coroutines, cancellation, compiler and message encoding

## Problem

All protocol code has to run unchanged on a real event loop and in a seeded simulation. The simulation must
be able to crash a node at any suspension point without leaks. Shards store and send the same layout
structures that the pure rules work on. These choices were made by reasoning, before there was code to measure.

## Coroutines

| Option | Outcome |
| --- | --- |
| `asio::awaitable` everywhere | Rejected. It ties every coroutine to an Asio executor, cancellation is cooperative (a crashed node would keep running cleanup code), and every file would parse Asio. |
| Own lazy `Task<T>`, cancellation by destruction | Chosen. Destroying a task destroys its frame, and each awaiter unlinks itself. A crash, a lost Raft term, a timeout and a hedged read are then one mechanism: destroy the `TaskGroup`. Asio stays behind `Network`. |

The cost: cleanup that must survive cancellation has to be in destructors.

## Compiler

Clang 19 from Debian 12, not GCC 12. GCC before 13 is known to destroy some temporaries in `co_await`
expressions twice (aggregates built in place), and `co_await call(Request{...})` is the most common line in this
code. clang-tidy also parses exactly what is compiled.

## Encoding

| Option | Outcome |
| --- | --- |
| Generated Protobuf or FlatBuffers classes | Rejected. The layout rules need plain value types, so every structure would exist twice, with conversions in both directions on the hot path. |
| cereal | Rejected. It resizes containers to a length from the input, and has no skipping of unknown fields. |
| Protobuf wire format through protozero, with fields found by Boost.PFR | Chosen. The struct is the schema, fields can be appended, and a library does the bounds checks. Bulk data is an attachment and is never copied. |

The cost: reordering the fields of a struct changes the format. A stored data directory in the tests guards that.

## Batching

Requests name one file or one blob. The transport writes everything that one loop iteration queued with one
system call, and servers group-commit, so there are no batch messages and no batching delay.
