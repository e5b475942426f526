//! The erasure code, pages and fingerprints, written from the text of rules F4 and P2 to P4 alone and
//! with no coding library. That they give the published vectors shows that the text is enough.

use tidelog_core::merkle::{self, Tree};
use tidelog_core::{Digest, Encoding, Thresholds, ValidatorId};

const MODULUS: u32 = 0x1002D;
const BASIS: [u16; 16] = [
    0x0001, 0xACCA, 0x3C0E, 0x163E, 0xC582, 0xED2E, 0x914C, 0x4012, 0x6C98, 0x10D8, 0x6A72, 0xB900,
    0xFDB8, 0xFB34, 0xFF38, 0x991E,
];
/// The number of symbols other than zero. Each is a power of x.
const ORDER: usize = 65_535;

/// Logarithms of symbols to the base x, and the way back.
struct Field {
    log: Vec<usize>,
    exp: Vec<u16>,
}

impl Field {
    fn new() -> Self {
        let mut symbol_of = vec![0; 1 << 16];
        for symbol in 0..=u16::MAX {
            let set_bits = (0..16).filter(|bit| symbol >> bit & 1 == 1);
            symbol_of[usize::from(set_bits.fold(0, |sum, bit| sum ^ BASIS[bit]))] = symbol;
        }
        let times_x = |it: &u32| Some(if it >> 15 == 1 { it << 1 ^ MODULUS } else { it << 1 });
        let powers = std::iter::successors(Some(1), times_x).take(ORDER);
        let exp: Vec<u16> = powers.map(|polynomial| symbol_of[polynomial as usize]).collect();
        let mut log = vec![0; 1 << 16];
        exp.iter().enumerate().for_each(|(power, symbol)| log[usize::from(*symbol)] = power);
        Self { log, exp }
    }

    /// `symbol` times `above` divided by `below`, of which only `symbol` may be zero.
    fn scale(&self, symbol: u16, above: usize, below: usize) -> u16 {
        let power = self.log[usize::from(symbol)] + self.log[above] + ORDER - self.log[below];
        if symbol == 0 { 0 } else { self.exp[power % ORDER] }
    }

    /// The product of two elements (rule P3).
    fn multiply(&self, one: [u16; 8], other: [u16; 8]) -> [u16; 8] {
        let times = |one, other: u16| if other == 0 { 0 } else { self.scale(one, other.into(), 1) };
        let mut product = [0; 15];
        for (i, j) in (0..64).map(|at| (at / 8, at % 8)) {
            product[i + j] ^= times(one[i], other[j]);
        }
        for power in (8..15).rev() {
            product[power - 5] ^= product[power];
            product[power - 7] ^= product[power];
            product[power - 8] ^= times(product[power], 0x010C);
        }
        std::array::from_fn(|power| product[power])
    }

    fn value(&self, page: &[u8], point: [u16; 8]) -> Vec<u8> {
        let mut value = [0; 8];
        for at in (0..page.len()).step_by(64).flat_map(|group| (group..group + 32).step_by(8)) {
            value = self.multiply(value, point);
            for (t, symbol) in value.iter_mut().enumerate() {
                *symbol ^= u16::from_le_bytes([page[at + t], page[at + t + 32]]);
            }
        }
        [0, 8].iter().flat_map(|shift| value.map(|symbol| (symbol >> shift) as u8)).collect()
    }

    /// `root` and `prints`. It fingerprints all n chunks, where the library codes k rows to n.
    fn roots(&self, n: usize, batch: &[u8]) -> [Digest; 2] {
        let (chunks, length) = (self.chunks(n, batch), batch.len());
        let page_size = (6..).map(|power| 1 << power).find(|p| p * p >= 16 * length).unwrap();
        let number = |it: usize| (it as u64).to_be_bytes();
        let leaf = |chunk: &Vec<u8>| {
            let pages = Tree::new(chunk.chunks(page_size).map(merkle::leaf).collect());
            merkle::leaf(&[&number(length)[..], &pages.root().0].concat())
        };
        let root = Tree::new(chunks.iter().map(leaf).collect()).root();
        let point = |i| {
            let fields = [&b"tidelog/point/"[..], &number(n), &number(length), &root.0, &number(i)];
            let hash = Digest::of(&fields.concat()).0;
            std::array::from_fn(|t| u16::from_le_bytes([hash[t], hash[t + 8]]))
        };
        let points: Vec<_> = (0..1 + n.div_ceil(128)).map(point).collect();
        let row = |chunk: &Vec<u8>| {
            let pages = chunk.chunks(page_size);
            let values = pages.flat_map(|page| points.iter().flat_map(|it| self.value(page, *it)));
            merkle::leaf(&values.collect::<Vec<_>>())
        };
        [root, Tree::new(chunks.iter().map(row).collect()).root()]
    }

    fn chunks(&self, n: usize, batch: &[u8]) -> Vec<Vec<u8>> {
        let k = n - 2 * ((n - 1) / 3);
        let size = batch.len().div_ceil(k).next_multiple_of(64);
        let mut all = batch.to_vec();
        all.resize(n * size, 0);
        let mut chunks: Vec<_> = all.chunks(size).map(<[u8]>::to_vec).collect();

        let (data, parity) = chunks.split_at_mut(k);
        let t = k.next_power_of_two().min((n - k).next_power_of_two());
        let low_rate = k.next_power_of_two() < (n - k).next_power_of_two();
        for (i, sum) in parity.iter_mut().enumerate() {
            for (j, chunk) in data.iter().enumerate() {
                let z = if low_rate { (t + i) ^ j } else { i ^ (t + j) };
                for at in (0..size).step_by(64).flat_map(|group| group..group + 32) {
                    let symbol = u16::from_le_bytes([chunk[at], chunk[at + 32]]);
                    let [low, high] = self.scale(symbol, z / t, z).to_le_bytes();
                    sum[at] ^= low;
                    sum[at + 32] ^= high;
                }
            }
        }
        chunks
    }
}

fn ramp(length: u32) -> Vec<u8> {
    (0..length).map(|index| (index % 251) as u8).collect()
}

#[test]
fn the_text_of_the_code_gives_the_published_vectors() {
    let vectors: serde_json::Value =
        serde_json::from_str(include_str!("../../../../docs/vectors.json")).unwrap();
    let (field, mut sizes) = (Field::new(), Vec::new());
    for vector in vectors["roots_of_150000_bytes_counting_mod_251"].as_array().unwrap() {
        let n = vector["n"].as_u64().unwrap() as usize;
        let published = serde_json::json!([vector["root"], vector["prints"]]);
        assert_eq!(serde_json::json!(field.roots(n, &ramp(150_000))), published, "n = {n}");
        sizes.push(n);
    }
    assert_eq!(sizes, [4, 5, 9, 16, 40, 128, 1000]);
}

#[test]
fn the_text_and_the_library_agree_for_every_committee_up_to_200() {
    let (field, batch) = (Field::new(), ramp(5000));
    for n in 4..=200 {
        let encoding = Encoding::of(Thresholds::of(n), &batch);
        for (holder, chunk) in (0..).map(ValidatorId).zip(field.chunks(n, &batch)) {
            assert_eq!(encoding.chunk(holder).data, chunk, "n = {n}, chunk {holder}");
        }
    }
}
