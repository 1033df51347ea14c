# Silent connections shut out every user, or held the whole budget

**Found by** an independent stress test.

**How it showed.** Connections that only finished the TLS handshake filled the limit, and every new one was closed. Requests whose body never began got no 408, and 2,500 of them made every other request a 429.

**Cause.** Past the limit the newest connection was closed, and nothing timed an idle one. A body's timer began with its first byte.

**Fix.** A body's timer begins with the headers. A connection must send its first headers in 30 s. At the limit the longest idle give way, first those that never had a success (`OpenConnections`). A plain idle timeout was ruled out: closing a client's kept connection races with its next write, whose outcome it then cannot know.

**Cost.** A timer for each request with a body, and a look-up in a map for each request.

**Test.** `SilentClientsTest`.
