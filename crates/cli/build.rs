//! Finds the commit that is being built, for `--version` and a metric. Outside a checkout it is that of
//! `TIDELOG_COMMIT`.

use std::path::Path;
use std::process::Command;

fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().into())
}

fn checked_out() -> Option<String> {
    // A copy of the sources may lie inside some other project's checkout.
    git(&["ls-files", "--error-unmatch", "Cargo.toml"])?;
    let branch = git(&["symbolic-ref", "--quiet", "HEAD"]);
    for name in ["HEAD", "logs/HEAD"].into_iter().chain(branch.as_deref()) {
        // Cargo takes a missing file for one that has changed, at every build.
        if let Some(path) =
            git(&["rev-parse", "--git-path", name]).filter(|it| Path::new(it).exists())
        {
            println!("cargo::rerun-if-changed={path}");
        }
    }
    git(&["rev-parse", "--short=8", "HEAD"])
}

fn main() {
    println!("cargo::rerun-if-env-changed=TIDELOG_COMMIT");
    let given = std::env::var("TIDELOG_COMMIT").ok().filter(|it| !it.is_empty());
    let commit = given.or_else(checked_out).unwrap_or("unknown".into());
    println!("cargo::rustc-env=TIDELOG_BUILT_COMMIT={commit}");
}
