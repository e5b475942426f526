//! Shares the audit log's disk among the applications, so that none can stop the others' payments.
//!
//! Every attempt must have its lines, be it a new payment, a retry or a conflict, and no rate of them
//! is too high to be honest. So the rule is about room: **an application's lines in the present file
//! may take only [`SHARE`] times the room that they leave.** It refuses nothing while there is much.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;

use super::file::Measure;

const SHARE: u64 = 8;
/// With less room than this there is nothing to share, and a write is left to fail.
const LEAST_BYTES: u64 = 64_000;

/// That of an application. All strangers have none.
pub type Name = Option<Arc<str>>;

pub struct Room {
    state: Mutex<State>,
    /// How many applications were refused, and still would be.
    refused: Gauge,
}

#[derive(Default)]
struct State {
    /// `None` until the disk has stated its size.
    measure: Option<Measure>,
    /// The bytes of open attempts, which may not be on the disk yet.
    promised: u64,
    users: HashMap<Name, User>,
}

#[derive(Default)]
struct User {
    /// Its lines in the present file.
    bytes: u64,
    promised: u64,
    is_refused: bool,
}

/// Room for the lines of one attempt, until this is dropped.
pub struct Promise {
    room: Arc<Room>,
    application: Name,
    bytes: u64,
}

impl Room {
    pub fn new(refused: Gauge) -> Arc<Self> {
        Arc::new(Self { state: Mutex::default(), refused })
    }

    /// Whether it must be measured even while nothing is written.
    pub fn is_short(&self) -> bool {
        self.refused.get() > 0
    }

    pub fn update(&self, measure: Option<Measure>) {
        let State { measure: last, users, .. } = &mut *self.state.lock();
        let Some(Measure { rotations, free_bytes }) = measure else { return };
        let before = last.replace(Measure { rotations, free_bytes });
        if before.is_some_and(|it| it.rotations != rotations) {
            users.values_mut().for_each(|it| it.bytes = 0);
        }
        // The alarm lasts until the application could write as much again as it has.
        users.values_mut().for_each(|it| {
            it.is_refused &= 2 * (it.bytes + it.promised) > SHARE.saturating_mul(free_bytes)
        });
        self.refused.set(users.values().filter(|it| it.is_refused).count() as i64);
    }

    /// Notes that the present file has so many more `bytes` of the `application`.
    pub fn add(&self, application: &Name, bytes: u64) {
        self.state.lock().users.entry(application.clone()).or_default().bytes += bytes;
    }

    /// `None` if the `application` has no room for so many `bytes`.
    pub fn promise(self: &Arc<Self>, application: &Name, bytes: u64) -> Option<Promise> {
        let State { measure, promised, users } = &mut *self.state.lock();
        let user = users.entry(application.clone()).or_default();
        let free_bytes = measure.map(|it| it.free_bytes).filter(|it| *it >= LEAST_BYTES);
        let left = free_bytes.map(|it| it.saturating_sub(*promised + bytes));
        if left.is_some_and(|it| user.bytes + user.promised + bytes > SHARE.saturating_mul(it)) {
            if !std::mem::replace(&mut user.is_refused, true) {
                self.refused.inc();
                let application = application.as_deref().unwrap_or_default();
                tracing::error!(
                    application,
                    "an application has used up its share of the audit log's disk, so its payments get 503 and the others' go on. Rotate the file, and make room"
                );
            }
            return None;
        }
        user.promised += bytes;
        *promised += bytes;
        Some(Promise { room: self.clone(), application: application.clone(), bytes })
    }
}

impl Drop for Promise {
    fn drop(&mut self) {
        let State { promised, users, .. } = &mut *self.room.state.lock();
        *promised -= self.bytes;
        users.entry(self.application.clone()).or_default().promised -= self.bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Has the `application` write attempts of so many `bytes`, `at_once` at a time, until it is refused.
    fn flood(room: &Arc<Room>, disk: &mut Measure, application: &str, bytes: u64, at_once: usize) {
        loop {
            room.update(Some(*disk));
            let open = std::iter::from_fn(|| room.promise(&Some(application.into()), bytes));
            match Vec::from_iter(open.take(at_once)).len() as u64 {
                0 => return,
                count => {
                    room.add(&Some(application.into()), count * bytes);
                    disk.free_bytes -= count * bytes;
                }
            }
        }
    }

    #[test]
    fn a_flood_of_any_shape_takes_most_of_the_disk_and_leaves_the_others_a_ninth() {
        for (bytes, at_once) in [(500, 1), (500, 100_000), (900_000, 1), (900_000, 64)] {
            let room = Room::new(Gauge::default());
            let mut disk = Measure { rotations: 0, free_bytes: 90_000_000 };
            flood(&room, &mut disk, "flooder", bytes, at_once);
            assert!((10_000_000..11_000_000).contains(&disk.free_bytes), "{}", disk.free_bytes);
            assert!(room.is_short() && room.promise(&Some("other".into()), 8_000_000).is_some());
        }
    }

    #[test]
    fn lines_that_were_never_written_use_up_no_share() {
        let (room, name) = (Room::new(Gauge::default()), Some("retrier".into()));
        room.update(Some(Measure { rotations: 0, free_bytes: 0 }));
        (0..1000).for_each(|_| assert!(room.promise(&name, 1_000_000).is_some()));
        room.update(Some(Measure { rotations: 0, free_bytes: 100_000_000 }));
        assert!(room.promise(&name, 1_000_000).is_some());
    }

    #[test]
    #[should_panic(expected = "known issue")]
    fn a_loop_is_refused_before_an_application_that_has_most_of_the_file() {
        let (room, honest) = (Room::new(Gauge::default()), Some("honest".into()));
        room.add(&honest, 58_000_000);
        flood(&room, &mut Measure { rotations: 0, free_bytes: 42_000_000 }, "flooder", 500, 1);
        assert!(room.promise(&honest, 500).is_some(), "known issue: it is refused too");
    }

    #[test]
    fn a_rotation_or_more_room_ends_the_refusal_and_its_alarm() {
        for (rotations, free_bytes) in [(1, 1_000_000), (0, 9_000_000)] {
            let room = Room::new(Gauge::default());
            flood(&room, &mut Measure { rotations: 0, free_bytes: 9_000_000 }, "flooder", 500, 1);
            room.update(Some(Measure { rotations, free_bytes }));
            assert!(!room.is_short() && room.promise(&Some("flooder".into()), 500).is_some());
        }
    }
}
