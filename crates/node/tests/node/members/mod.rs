//! Real validators change their keys and hand their seats over (rules H1 to H8, H15 and M9).

mod absences;
mod accusations;
mod consortium;
mod handing_on;
mod handing_on_once;
mod keys;
mod port;
mod resizes;
mod seats;
mod starts;
