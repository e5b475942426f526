//! A series has one element for each second, or for each of anything else that is numbered.

/// The element of `series` at `index`, after growing the series as far as that takes.
pub fn grown<T: Default>(series: &mut Vec<T>, index: usize) -> &mut T {
    if series.len() <= index {
        series.resize_with(index + 1, T::default);
    }
    &mut series[index]
}
