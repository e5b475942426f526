//! Compiles `preload/slow_syncs.rs` into a shared library, which the lab carries inside itself.

use std::env;
use std::process::Command;

const SOURCE: &str = "preload/slow_syncs.rs";

fn main() {
    println!("cargo::rerun-if-changed={SOURCE}");
    let variable = |name| env::var(name).expect("Cargo sets this for a build script");
    let status = Command::new(variable("RUSTC"))
        .args([SOURCE, "--edition=2024", "--crate-type=cdylib", "-O", "-Cstrip=symbols"])
        .args(["--target", &variable("TARGET")])
        .args(["-o", &format!("{}/slow_syncs.so", variable("OUT_DIR"))])
        .status();
    assert!(status.is_ok_and(|it| it.success()), "cannot compile {SOURCE}");
}
