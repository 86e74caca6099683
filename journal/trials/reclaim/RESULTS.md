# Punching holes, rewriting, or a file for each topic

`Reclaim.java`, on ext4 on a virtual disk. The machine was busy, so trust the bytes, and only the large ratios of time.
Each row is one 64 MiB (67.1 MB) segment in the page cache, and every retained byte was checked afterwards. Rates are messages a second; messages are 300 bytes unless stated.

| Mix | Retained | Method | Left on disk | Written | Median time of 3 |
| --- | ---: | --- | ---: | ---: | ---: |
| 100 KB clicks, 1 a second kept | 0.01 MB | punch | 0.28 MB | 0.00 MB | 45 ms |
| 100 KB clicks, 1 a second kept | 0.01 MB | rewrite | 0.02 MB | 0.01 MB | 19 ms |
| 20,000 a second expire, 50 kept | 0.17 MB | punch | 2.45 MB | 0.00 MB | 181 ms |
| 20,000 a second expire, 50 kept | 0.17 MB | rewrite | 0.17 MB | 0.17 MB | 23 ms |
| 5,000 expire, 500 kept | 6.04 MB | punch | 47.35 MB | 0.00 MB | 577 ms |
| 5,000 expire, 500 kept | 6.04 MB | rewrite | 6.05 MB | 6.04 MB | 42 ms |
| 2,500 expire, 2,500 kept | 33.21 MB | punch | 67.11 MB | 0.00 MB | 2 ms |
| 2,500 expire, 2,500 kept | 33.21 MB | rewrite | 33.21 MB | 33.21 MB | 72 ms |
| 50 expire, 5,000 kept | 65.77 MB | punch | 67.10 MB | 0.00 MB | 1 ms |
| 50 expire, 5,000 kept | 65.77 MB | rewrite | 65.77 MB | 65.77 MB | 95 ms |

One group commit of 8 KB, with an fsync for each file in turn; two runs of 500:

- 1 files: median 0.22 ms, p99 0.43 ms
- 2 files: median 0.75 ms, p99 1.26 ms
- 8 files: median 1.77 ms, p99 3.56 ms
- 1 files: median 0.23 ms, p99 0.35 ms
- 2 files: median 0.58 ms, p99 0.90 ms
- 8 files: median 1.68 ms, p99 3.70 ms
