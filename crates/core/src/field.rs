//! The field of fingerprints (rule P3): `GF(2¹⁶)[y] / (y⁸ + y³ + y + 0x010C)`, which has 2¹²⁸ elements.
//!
//! It is built on the erasure code's own field, so that multiplying an element by one of the code's
//! coefficients is the same as multiplying each of its eight symbols. That is what lets fingerprints
//! be coded like chunks. Another representation of GF(2¹²⁸), such as GHASH's, would not.

use std::array::from_fn;
use std::sync::LazyLock;

use reed_solomon_simd::engine::tables::{self, ExpLog};

use crate::layout::GROUP_BYTES;

/// The bytes of an element: the low bytes of its symbols, constant term first, and then the high.
pub(crate) const ELEMENT_BYTES: usize = 16;
const DEGREE: usize = 8;
const SYMBOL_BITS: usize = 16;
/// y⁸ = y³ + y + this symbol.
const CONSTANT_TERM: u16 = 0x010C;

/// An element, as its 16 bytes read little-endian. Elements are added by xor.
pub(crate) type Element = u128;

/// The four elements in a group of the code's layout, which has 32 low bytes and then 32 high.
pub(crate) fn elements(group: &[u8; GROUP_BYTES]) -> [Element; 4] {
    let half = |at: usize| u128::from(u64::from_le_bytes(group.as_chunks().0[at]));
    from_fn(|at| half(at) | half(4 + at) << 64)
}

/// The inverse of [`elements`]. Elements that are missing from the end are zero.
pub(crate) fn group(elements: &[Element]) -> [u8; GROUP_BYTES] {
    let mut group = [0; GROUP_BYTES];
    let halves = group.as_chunks_mut().0;
    for (at, element) in elements.iter().enumerate() {
        halves[at] = (*element as u64).to_le_bytes();
        halves[4 + at] = ((element >> 64) as u64).to_le_bytes();
    }
    group
}

/// Multiplies by one element. That is linear in the bits of the other, so it is a sum of one table
/// entry for each of its digits in base `BASE`. Base 16 takes 8 KB of tables. Base 256 takes 64 KB, and
/// half as many look-ups.
pub(crate) struct Multiplier<const BASE: usize>(Vec<[Element; BASE]>);

impl<const BASE: usize> Multiplier<BASE> {
    const DIGIT_BITS: usize = BASE.ilog2() as usize;
    const DIGITS: usize = Element::BITS as usize / Self::DIGIT_BITS;

    pub fn new(factor: Element) -> Self {
        let mut tables = vec![[0; BASE]; Self::DIGITS];
        let products = times_each_bit(factor);
        for (table, products) in tables.iter_mut().zip(products.chunks_exact(Self::DIGIT_BITS)) {
            for (bit, product) in products.iter().enumerate() {
                let (without, with) = table.split_at_mut(1 << bit);
                with.iter_mut().zip(without).for_each(|(with, it)| *with = *it ^ product);
            }
        }
        Self(tables)
    }

    #[inline(always)]
    pub fn times(&self, other: Element) -> Element {
        let tables = self.0[..Self::DIGITS].chunks_exact(Self::DIGITS / ELEMENT_BYTES);
        let mut sum = 0;
        for (byte, tables) in other.to_le_bytes().into_iter().zip(tables) {
            let mut digits = usize::from(byte);
            for table in tables {
                sum ^= table[digits % BASE];
                digits /= BASE;
            }
        }
        sum
    }
}

/// The products of `factor` with each element that has a single bit.
fn times_each_bit(factor: Element) -> [Element; Element::BITS as usize] {
    let mut products = [0; Element::BITS as usize];
    let mut shifted = symbols(factor).map(multiples);
    for power in 0..DEGREE {
        for bit in 0..SYMBOL_BITS {
            let product = element(shifted.each_ref().map(|multiples| multiples[bit]));
            products[8 * (power + bit / 8 * DEGREE) + bit % 8] = product;
        }
        let [a, b, c, d, e, f, g, overflow] = shifted;
        let bits = (0..SYMBOL_BITS).filter(|bit| CONSTANT_TERM >> bit & 1 == 1);
        let constant = bits.fold(0, |sum, bit| sum ^ overflow[bit]);
        shifted = [multiples(constant), plus(a, overflow), b, plus(c, overflow), d, e, f, g];
    }
    products
}

/// The products of a symbol with each symbol that has a single bit.
type Multiples = [u16; SYMBOL_BITS];

/// This reads 512 bytes. The code's own tables take 256 KB, and have left the cache by a voter's next offer.
fn multiples(symbol: u16) -> Multiples {
    static OF_BITS: LazyLock<[Multiples; SYMBOL_BITS]> = LazyLock::new(|| {
        let ExpLog { exp, log } = tables::get_exp_log();
        from_fn(|one| from_fn(|other| tables::mul(1 << one, log[1 << other], exp, log)))
    });
    let terms = OF_BITS.iter().enumerate().map(|(bit, row)| row.map(|it| it * (symbol >> bit & 1)));
    terms.fold(Multiples::default(), plus)
}

fn plus(one: Multiples, other: Multiples) -> Multiples {
    from_fn(|at| one[at] ^ other[at])
}

fn symbols(element: Element) -> [u16; DEGREE] {
    let bytes = element.to_le_bytes();
    from_fn(|at| u16::from_le_bytes([bytes[at], bytes[DEGREE + at]]))
}

fn element(symbols: [u16; DEGREE]) -> Element {
    let byte = |at: usize| symbols[at % DEGREE].to_le_bytes()[at / DEGREE];
    Element::from_le_bytes(from_fn(byte))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// If y^(q⁸) = y, every factor of the modulus has a degree that divides 8, and none is repeated.
    /// If also y^(q⁴) ≠ y, one of them has degree 8. The proof of soundness needs a field.
    #[test]
    fn the_modulus_is_irreducible() {
        let y = element([0, 1, 0, 0, 0, 0, 0, 0]);
        let square = |it: Element, _| Multiplier::<16>::new(it).times(it);
        let frobenius = |times: usize| (0..16 * times).fold(y, square);
        assert_eq!(frobenius(8), y);
        assert_ne!(frobenius(4), y);
    }
}
