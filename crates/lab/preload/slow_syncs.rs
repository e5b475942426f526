//! A library that the lab preloads into its nodes and gateways, to make their syncs take longer.
//!
//! So the programs under test hold no code for that, and any release can be measured. `build.rs`
//! compiles this file by itself, and `src/slow_disks.rs` sets the two variables.

use std::ffi::{c_char, c_int, c_void};
use std::time::Duration;
use std::{env, fs, mem, thread};

const RTLD_NEXT: *mut c_void = -1_isize as *mut c_void;

unsafe extern "C" {
    fn dlsym(handle: *mut c_void, name: *const c_char) -> *mut c_void;
}

/// A write to a witness is a rename and one sync of its folder.
fn wait_for(descriptor: c_int) {
    let path = fs::read_link(format!("/proc/self/fd/{descriptor}"));
    let is_witness = path.is_ok_and(|it| it.ends_with("witness"));
    let variable = if is_witness { "TIDELOG_LAB_WITNESS_US" } else { "TIDELOG_LAB_SYNC_US" };
    let micros = env::var(variable).ok().and_then(|it| it.parse().ok());
    thread::sleep(Duration::from_micros(micros.unwrap_or(0)));
}

fn sync_slowly(name: &std::ffi::CStr, descriptor: c_int) -> c_int {
    wait_for(descriptor);
    // SAFETY: the C library has both functions, and with this signature.
    unsafe {
        let real: extern "C" fn(c_int) -> c_int = mem::transmute(dlsym(RTLD_NEXT, name.as_ptr()));
        real(descriptor)
    }
}

#[unsafe(no_mangle)]
pub extern "C" fn fsync(descriptor: c_int) -> c_int {
    sync_slowly(c"fsync", descriptor)
}

#[unsafe(no_mangle)]
pub extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    sync_slowly(c"fdatasync", descriptor)
}
