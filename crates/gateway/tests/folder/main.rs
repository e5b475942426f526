//! The folder under a real machine, on a disk that loses power, fails, fills and rots.

mod ages;
mod bounds;
mod damage;
mod faults;
mod fixture;
mod former;
mod index;
mod lists;
mod repeats;
mod room;
