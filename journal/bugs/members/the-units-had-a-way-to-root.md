# The validator's unit gave its user a way to root

**Found by** an independent test against outside systems in 0.4.0, run by a model, by reading.

**How it showed.** The service may write `/etc/tidelog/environment`, and systemd gave that environment to `ExecStartPre=-+/sbin/modprobe`, which runs as root with no sandbox. We confirmed the mechanism without systemd: an unprivileged user wrote `LD_PRELOAD` and a library into a scratch folder, and a command that root ran with that file executed the library as uid 0. The mirror's unit had the same line.

**Cause.** One unit mixed a privileged step with the service's own environment.

**Fix.** The units depend on systemd's `modprobe@tcp_bbr.service`, which has an environment of its own, and have no privileged step. The validator can no longer write its environment file either, since systemd reads that as root and would follow a link.

**Cost.** Before systemd 245, the module must be listed in `/etc/modules-load.d`. The units have still not run under systemd.

**Test.** `no_unit_runs_a_command_with_more_rights_than_its_service`.
