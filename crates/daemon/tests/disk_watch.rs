//! What the watch over a disk logs. This is a program of its own, since it takes over the process's log.

use std::io::{self, BufRead, BufReader};
use std::sync::Mutex;

use tidelog_daemon::DiskWatch;

#[test]
fn a_call_that_hangs_is_logged_once_and_so_is_its_end() {
    let (reader, writer) = io::pipe().unwrap();
    tracing_subscriber::fmt().with_ansi(false).with_writer(Mutex::new(writer)).init();
    let (send, lines) = std::sync::mpsc::channel();
    std::thread::spawn(move || BufReader::new(reader).lines().try_for_each(|it| send.send(it)));
    let next_line = || lines.recv_timeout(std::time::Duration::from_secs(120)).unwrap().unwrap();

    let watch = DiskWatch::start();
    watch.during(|| {
        // A call that ends meanwhile does not hide the one that hangs.
        watch.during(|| ());
        let line = next_line();
        assert!(line.contains("ERROR") && line.contains("its disk hangs"), "{line}");
        assert!(watch.check().is_err());
    });
    assert_eq!(watch.check(), Ok(()));
    assert!(next_line().contains("its disk answers again"));
}
