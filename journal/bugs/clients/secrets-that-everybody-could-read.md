# Tokens, TLS keys and passwords were taken from files that everybody could read

**Found by** [a review of the small files](../../reviews/breaking-files-rights-and-rehearsals.md), run by a model. The bucket's secret in `node.toml` was found by looking for the same mistake.

**Cause.** Only the readers of Tidelog's own key files looked at the mode.

**Fix.** Every reader goes through one check in `core/file.rs`. Tidelog's own files keep their strict rule. A credential, which other tools make, is refused if every user can in fact read it: by its mode, and by all folders above its real place.

| option | why not |
| --- | --- |
| The strict rule for all. | It refuses 0660, and 0644 in a closed folder, as earlier versions of certbot leave keys. Docker mounts secrets as 0444, and Kubernetes as 0644. None of those leaks. |
| Take the others' rights away, as a gateway does in its folder. | The file is not Tidelog's, and a web server may need it. The secret may also have leaked already, so somebody should hear of it. |
| Accept any read-only mount. | `ProtectSystem=strict` makes `/etc` one. |
| Accept anything in a container. | Nothing tells a container reliably, and it can have several users. |

So a container's secret is told by its place: below `/run/secrets`, or in a volume with the link `..data` of Kubernetes. Access control lists are not read.

**Cost.** A daemon with such a file no longer starts, or refuses its reload, until the mode is changed.

**Tests.** `every_reader_refuses_a_credential_that_everybody_may_read` and `a_credential_is_taken_in_the_ways_in_which_systems_hand_it_over`. The second imitates those systems' files, and no test writes to `/run/secrets`.
