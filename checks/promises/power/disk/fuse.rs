//! The kernel's requests. Their numbers, flags and layouts are those of linux/fuse.h.

use std::fs::File;
use std::io::Write;

use crate::Disk;
use crate::state::Node;

const LOOKUP: u32 = 1;
const FORGET: u32 = 2;
const GETATTR: u32 = 3;
const SETATTR: u32 = 4;
const MKDIR: u32 = 9;
const UNLINK: u32 = 10;
const RMDIR: u32 = 11;
const RENAME: u32 = 12;
const LINK: u32 = 13;
const OPEN: u32 = 14;
const READ: u32 = 15;
const WRITE: u32 = 16;
const STATFS: u32 = 17;
const RELEASE: u32 = 18;
const FSYNC: u32 = 20;
const INIT: u32 = 26;
const OPENDIR: u32 = 27;
const READDIR: u32 = 28;
const RELEASEDIR: u32 = 29;
const FSYNCDIR: u32 = 30;
const CREATE: u32 = 35;
const INTERRUPT: u32 = 36;
const BATCH_FORGET: u32 = 42;
const RENAME2: u32 = 45;
const STATX: u32 = 52;

const SETS_MODE: u32 = 1;
const SETS_SIZE: u32 = 1 << 3;
const BIG_WRITES: u32 = 1 << 5;
const PARALLEL_DIROPS: u32 = 1 << 18;
const MAX_PAGES: u32 = 1 << 22;
const O_DSYNC: u32 = 0o10000;
pub const FOLDER: u32 = 0o40000;

const ENOENT: i32 = 2;
pub const EIO: i32 = 5;
const EEXIST: i32 = 17;
pub const ENODEV: i32 = 19;
const ENOSYS: i32 = 38;
const ENOTEMPTY: i32 = 39;

fn longs(values: &[u64]) -> Vec<u8> {
    values.iter().flat_map(|it| it.to_le_bytes()).collect()
}

fn ints(values: &[u32]) -> Vec<u8> {
    values.iter().flat_map(|it| it.to_le_bytes()).collect()
}

fn int(bytes: &[u8], at: usize) -> u32 {
    u32::from_le_bytes(bytes[at..at + 4].try_into().unwrap())
}

fn long(bytes: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(bytes[at..at + 8].try_into().unwrap())
}

fn text(bytes: &[u8], at: usize) -> String {
    String::from_utf8_lossy(bytes[at..].split(|it| *it == 0).next().unwrap()).into()
}

pub fn reply(mut device: &File, request: u64, answer: Result<Vec<u8>, i32>) {
    let (error, body) = answer.map_or_else(|error| (-error, vec![]), |body| (0, body));
    _ = device
        .write(&[ints(&[16 + body.len() as u32, error as u32]), longs(&[request]), body].concat());
}

impl Disk {
    pub fn node(&mut self, id: u64) -> Result<&mut Node, i32> {
        self.state.nodes.get_mut(&id).ok_or(ENOENT)
    }

    pub fn child(&mut self, id: u64, name: &str) -> Result<u64, i32> {
        self.node(id)?.names.get(name).copied().ok_or(ENOENT)
    }

    fn attributes(&mut self, id: u64) -> Result<Vec<u8>, i32> {
        let &mut Node { size, born, mode, .. } = self.node(id)?;
        let first = longs(&[id, size as u64, size.div_ceil(512) as u64, born, born, born]);
        Ok([first, ints(&[0, 0, 0, mode, 1, 0, 0, 0, 4096, 0])].concat())
    }

    fn entry(&mut self, id: u64) -> Result<Vec<u8>, i32> {
        Ok([longs(&[id, self.generation, 0, 0, 0]), self.attributes(id)?].concat())
    }

    fn create(&mut self, folder: u64, name: String, mode: u32) -> Result<Vec<u8>, i32> {
        if self.node(folder)?.names.contains_key(&name) {
            return Err(EEXIST);
        }
        self.last_id += 1;
        let born = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
        self.state.nodes.insert(self.last_id, Node::new(mode, born));
        self.state.name(vec![(folder, name, Some(self.last_id))]);
        self.entry(self.last_id)
    }

    /// What a request would change, if anything.
    fn change(&mut self, code: u32, id: u64, body: &[u8]) -> Option<String> {
        let (what, name) = match code {
            SETATTR if int(body, 0) & SETS_SIZE != 0 => ("truncate", None),
            MKDIR => ("mkdir", Some(8)),
            UNLINK | RMDIR => ("remove", Some(0)),
            RENAME => ("rename", Some(9 + text(body, 8).len())),
            LINK => ("link", Some(8)),
            WRITE => ("write", None),
            FSYNC => ("sync", None),
            FSYNCDIR => ("syncdir", None),
            CREATE => ("create", Some(16)),
            RENAME2 => ("rename", Some(17 + text(body, 16).len())),
            _ => return None,
        };
        let name = name.map_or(String::new(), |at| format!("/{}", text(body, at)));
        Some(format!("{what} {}{name}", self.node(id).ok()?.path))
    }

    fn answer(&mut self, code: u32, id: u64, body: &[u8]) -> Result<Vec<u8>, i32> {
        let uncached = ints(&[0, 0, 1, 0]);
        Ok(match code {
            LOOKUP => self.child(id, &text(body, 0)).and_then(|it| self.entry(it))?,
            GETATTR | SETATTR => {
                let (valid, node) =
                    (if code == SETATTR { int(body, 0) } else { 0 }, self.node(id)?);
                if valid & SETS_MODE != 0 {
                    node.mode = int(body, 68);
                }
                if valid & SETS_SIZE != 0 {
                    node.edit(long(body, 16) as usize, None);
                }
                [longs(&[0, 0]), self.attributes(id)?].concat()
            }
            MKDIR => self.create(id, text(body, 8), FOLDER | int(body, 0))?,
            UNLINK | RMDIR => {
                let child = self.child(id, &text(body, 0))?;
                if !self.node(child)?.names.is_empty() {
                    return Err(ENOTEMPTY);
                }
                self.state.name(vec![(id, text(body, 0), None)]);
                vec![]
            }
            RENAME | RENAME2 => {
                let (at, folder) = (if code == RENAME { 8 } else { 16 }, long(body, 0));
                let from = text(body, at);
                let (to, child) = (text(body, at + from.len() + 1), self.child(id, &from)?);
                if let Ok(replaced) = self.child(folder, &to) {
                    if code == RENAME2 {
                        return Err(if int(body, 8) == 1 { EEXIST } else { ENOSYS });
                    } else if !self.node(replaced)?.names.is_empty() {
                        return Err(ENOTEMPTY);
                    }
                }
                self.state.name(vec![(id, from, None), (folder, to, Some(child))]);
                let renamed = &self.state.nodes[&child];
                if self.watched.as_ref() == Some(&renamed.path) {
                    self.versions.push(renamed.get(0, renamed.size));
                }
                vec![]
            }
            LINK => {
                self.state.name(vec![(id, text(body, 8), Some(long(body, 0)))]);
                self.entry(long(body, 0))?
            }
            OPEN => uncached,
            READ => {
                let (at, node) = (long(body, 8) as usize, self.node(id)?);
                let length = node.size.saturating_sub(at).min(int(body, 16) as usize);
                let mut bytes = node.get(at, length);
                bytes.resize(length, 0);
                bytes
            }
            WRITE => {
                self.node(id)?.edit(long(body, 8) as usize, Some(&body[40..]));
                if int(body, 32) & O_DSYNC != 0 {
                    self.state.sync(id);
                }
                ints(&[int(body, 16), 0])
            }
            STATFS => {
                [longs(&[1 << 24; 5]), ints(&[4096, 255, 4096, 0, 0, 0, 0, 0, 0, 0])].concat()
            }
            RELEASE => vec![],
            FSYNC | FSYNCDIR => {
                self.state.sync(id);
                vec![]
            }
            INIT => {
                let flags = BIG_WRITES | PARALLEL_DIROPS | MAX_PAGES;
                [ints(&[7, 39.min(int(body, 4)), 0, flags, 0, 1 << 20, 1, 256]), vec![0; 32]]
                    .concat()
            }
            OPENDIR => {
                let names = self.node(id)?.names.clone().into_iter().collect();
                self.last_id += 1;
                self.listings.insert(self.last_id, names);
                longs(&[self.last_id, 0])
            }
            READDIR => {
                let mut out = vec![];
                let listing = self.listings.get(&long(body, 0)).ok_or(EIO)?;
                for (number, (name, id)) in listing.iter().enumerate().skip(long(body, 8) as usize)
                {
                    if out.len() + 32 + name.len() > int(body, 16) as usize {
                        break;
                    }
                    out.extend(longs(&[*id, number as u64 + 1]));
                    let kind = self.state.nodes.get(id).map_or(0, |it| it.mode >> 12);
                    out.extend(ints(&[name.len() as u32, kind]).into_iter().chain(name.bytes()));
                    out.resize(out.len().next_multiple_of(8), 0);
                }
                out
            }
            RELEASEDIR => self.listings.remove(&long(body, 0)).map_or(vec![], |_| vec![]),
            CREATE => [self.create(id, text(body, 16), int(body, 4))?, uncached].concat(),
            STATX => {
                let &mut Node { size, born, mode, .. } = self.node(id)?;
                let sizes = longs(&[id, size as u64, size.div_ceil(512) as u64, 0]);
                let head = [vec![0; 32], ints(&[0xfff, 4096, 0, 0, 1, 0, 0, mode]), sizes].concat();
                [head, longs(&[born, 0].repeat(4)), vec![0; 128]].concat()
            }
            _ => return Err(ENOSYS),
        })
    }

    /// Answers one request of the kernel, unless it is a change that must hang.
    pub fn serve(&mut self, device: &File, bytes: &[u8]) {
        let (code, request, id, body) =
            (int(bytes, 4), long(bytes, 8), long(bytes, 16), &bytes[40..]);
        if matches!(code, FORGET | INTERRUPT | BATCH_FORGET) {
            return;
        }
        if let Some(change) = self.change(code, id, body) {
            if self.is_off {
                return reply(device, request, Err(EIO));
            } else if !self.hanging.is_empty() {
                return self.hanging.push(request);
            } else if let Some((left, words)) = &mut self.armed {
                let thread = std::fs::read_to_string(format!("/proc/{}/comm", int(bytes, 32)));
                let change = format!("{change} {}", thread.unwrap_or_default().trim());
                *left -= u64::from(words.iter().all(|it| change.contains(it)));
                if *left == 0 {
                    println!("!{change}");
                    return self.hanging.push(request);
                }
            }
        }
        reply(device, request, self.answer(code, id, body));
    }
}
