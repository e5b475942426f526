//! A FUSE file system in memory that knows what has been synced, and can lose the rest.
//!
//! `disk FOLDER` mounts it, and answers each line of its input with one line:
//!
//! - `arm N WORDS`: the Nth change whose "operation path thread" has all WORDS hangs, and so do all
//!   later ones. It then prints a line that starts with `!`.
//! - `disarm` takes that back, unless a change hangs already.
//! - `off`: every change fails from now on. Kill the processes first, and wait for them afterwards.
//! - `on LOSS SEED`: the power is back, and of what was not synced there is left:
//!   `all`, still unsynced (only the process died); `none`; `prefix`, where names change in order
//!   and any sync commits them, as with a journal; or `some`, the least that the stores assume
//!   (crates/store/src/disk/mod.rs).
//! - `list PATH` names what is in a folder, even while a change that hangs holds its lock.
//! - `watch PATH` keeps each file that is renamed to there, and `versions` hands them over, in hex.
//! - `flush` makes all durable, and `save` and `load` keep and put back the whole state.
//!
//! The device, inode numbers and birth times stay the same throughout.

mod fuse;
mod state;

use std::collections::HashMap;
use std::ffi::{CString, c_char};
use std::fs::File;
use std::io::Read;
use std::os::fd::AsRawFd;
use std::sync::{Arc, Mutex};

use fuse::{EIO, ENODEV, FOLDER, reply};
use state::{Dice, Node, State};

const NOSUID_NODEV: u64 = 6;

unsafe extern "C" {
    fn mount(
        source: *const c_char,
        target: *const c_char,
        kind: *const c_char,
        flags: u64,
        options: *const c_char,
    ) -> i32;
}

#[derive(Default)]
struct Disk {
    state: State,
    saved: State,
    last_id: u64,
    /// Makes the kernel forget what it knew before a cut.
    generation: u64,
    listings: HashMap<u64, Vec<(String, u64)>>,
    /// How many more changes with these words it takes until one hangs.
    armed: Option<(u64, Vec<String>)>,
    hanging: Vec<u64>,
    is_off: bool,
    watched: Option<String>,
    versions: Vec<Vec<u8>>,
}

impl Disk {
    fn obey(&mut self, device: &File, words: &[&str]) -> String {
        match words {
            ["arm", count, words @ ..] => {
                self.armed =
                    Some((count.parse().unwrap(), words.iter().map(|it| it.to_string()).collect()));
            }
            ["disarm"] => self.armed = None,
            ["off"] => {
                (self.is_off, self.armed) = (true, None);
                self.hanging.drain(..).for_each(|request| reply(device, request, Err(EIO)));
            }
            ["on", loss, seed] => {
                (self.is_off, self.generation) = (false, self.generation + 1);
                if *loss != "all" {
                    return self.state.lose(loss, &mut Dice(seed.parse().unwrap())).to_string();
                }
            }
            ["flush"] => self.state.flush(),
            ["watch", path] => self.watched = Some(path.to_string()),
            ["versions"] => {
                let hex = |file: Vec<u8>| file.iter().map(|it| format!("{it:02x}")).collect();
                return self.versions.drain(..).map(hex).collect::<Vec<String>>().join(" ");
            }
            ["list", path] => {
                let folder = path.split('/').try_fold(1, |id, name| self.child(id, name));
                let names =
                    folder.and_then(|it| self.node(it)).into_iter().flat_map(|it| it.names.keys());
                return names.cloned().collect::<Vec<_>>().join(" ");
            }
            ["save"] => self.saved = self.state.clone(),
            ["load"] => (self.state, self.generation) = (self.saved.clone(), self.generation + 1),
            _ => panic!("unknown command {words:?}"),
        }
        "0".into()
    }
}

fn main() {
    let device =
        Arc::new(File::options().read(true).write(true).open("/dev/fuse").expect("no FUSE"));
    let folder = CString::new(std::env::args().nth(1).unwrap()).unwrap();
    let options = format!("fd={},rootmode=40000,user_id=0,group_id=0", device.as_raw_fd());
    let options = CString::new(options).unwrap();
    // SAFETY: all four are strings that outlive the call.
    let failed = unsafe {
        mount(c"disk".as_ptr(), folder.as_ptr(), c"fuse".as_ptr(), NOSUID_NODEV, options.as_ptr())
    };
    assert!(failed == 0, "cannot mount: {}", std::io::Error::last_os_error());
    let mut disk = Disk { last_id: 1, ..Disk::default() };
    disk.state.nodes.insert(1, Node::new(FOLDER | 0o755, 0));
    disk.saved = disk.state.clone();
    let disk = Arc::new(Mutex::new(disk));
    let (served, source) = (disk.clone(), device.clone());
    std::thread::spawn(move || {
        let mut buffer = vec![0; 2 << 20];
        loop {
            match (&*source).read(&mut buffer) {
                Ok(length) => served.lock().unwrap().serve(&source, &buffer[..length]),
                Err(error) if error.raw_os_error() == Some(ENODEV) => return,
                Err(_) => {}
            }
        }
    });
    for line in std::io::stdin().lines().map_while(Result::ok) {
        let mut disk = disk.lock().unwrap();
        println!("{}", disk.obey(&device, &line.split_whitespace().collect::<Vec<_>>()));
    }
}
