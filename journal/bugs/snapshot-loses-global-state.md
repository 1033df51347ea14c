# A restore brought back no template

`include_global_state` was accepted and ignored, which was true to its name while only indices had state. Templates, stored scripts and search pipelines then went into the catalog, and nothing added them to snapshots. A cluster restored in another bucket lacked them, after a 200.

A snapshot's record now holds them, and a restore adds them in the same change of the catalog as its indices. Two choices differ from OpenSearch's:

- A restore replaces those of the same name, and deletes none. The templates together must then still be valid, or nothing is restored.
- Asking for state that the snapshot left out gets a 400. If the cluster had none then, as under every earlier release, nothing is missing and the restore goes on.

`GlobalStateIT` checks both.
