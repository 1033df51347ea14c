# What a node's second minute spent

## The problem

Under the standard traffic, twelve nodes of `03823415` took 8.2, 9.6 and 8.5 cores in their second minute, where those of `29d3babb` took 7.8, 7.7 and 6.9. The searches themselves had become cheaper.

## Finding it

We read each thread's CPU from the kernel, every 20 s from the first search. On a busy machine two builds ran at the same time, each as a lone node with 30,000 listings and 200 to 300 searches a second. Each pair ran once.

A thread named `warm-up-drill` stood out. [The drill](admission.md#the-late-spells-and-connections) opens 3,000 connections, 10 ms apart, so that the code for a surge is compiled. Its comment said that this takes a twentieth of a core.
Its own thread and the acceptor took 40 to 50 millicores. With its network thread and the compilers it came to about 100, on a node that otherwise took 400 to 600. It began after 5,000 searches and lasted over half a minute, so it reached well into the measured window.

| The drill | Millicores from 40 to 60 s; from 60 to 80 s | `29d3babb` beside it |
|---|---|---|
| In bursts of 100, so that its threads stay awake | 750; 733 | 683; 624 |
| **Left out** | 699; 586 | 699; 580 |

Bursts halved only its own thread. Next we slowed it tenfold, on a quiet machine with four nodes for each build. From 40 to 64 s they took 2.09, 1.77 and 1.85 cores, against 1.89, 1.66 and 1.66. A third to three quarters of that was the compilers'.
Its first connections already send new types and branches through the HTTP server's compiled code, which is probably why.

**A wrong guess.** We suspected `-XX:MaxInlineLevel=9`, which had been dropped between those commits. With it the node took 980 and 782 millicores, against 943 and 732 without.

## The choice

Clients open connections only when searches wait, and a node that is under a quarter busy can take three times its load. So the drill now waits until the process has been that busy for 10 s.

The price is that a quiet node meets a sudden surge of over four times with that code cold. A busy node still pays for the drill once, and a small one may count as busy through its compilers alone. We did not repeat the runs of twelve nodes.

## The first minute is still over twice the warm CPU

In the pair without the drill, the first three stretches took 1,584, 1,206 and 699 millicores, against 1,512, 943 and 699. That is twice the fourth stretch, which still compiles, and 2.7 times what is left of it without the compilers.
They took 38% of that minute, for thousands of methods. We tried nothing new on it: [the earlier attempts](first-minute.md) stand.
