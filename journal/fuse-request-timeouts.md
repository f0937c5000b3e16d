# FUSE's request timeouts

**Problem.** If `fs.fuse.default_request_timeout` or `fs.fuse.max_request_timeout` is not 0, `fuse_check_timeout` aborts the connection once any
request is that old. All unsaved writes of the mount are then lost. A blocking lock and a save in an outage wait without a bound. We found this
in `fs/fuse/req_timeout.c`, and did not run it, because both settings apply to the whole machine.

| Option | Why not |
| --- | --- |
| Set `request_timeout` in INIT | 0 selects the default, the maximum is 18 hours, and `fuse_init_server_timeout` caps it at `max_request_timeout` |
| Fail each request shortly before the timeout | The age starts at the request's creation, and includes the kernel's queues, which the mount cannot see. A paused mount answers nothing. A `close` would fail and lose its bytes |
| Warn at the start | The loss remains |

**Decision.** The mount refuses to start, and names the setting. The kernel reads both values only at INIT, so an administrator
can restore them for other FUSE file systems afterwards.
