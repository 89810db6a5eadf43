//! Compares searches over pages with a brute-force ranking of the same documents.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tiermem_proto::GroupKey;
use tiermem_proto::api::{Embedding, Metric, SearchFields, SearchRequest};
use tiermem_shard::Slot;

use crate::*;

/// Pages of `page_length` rows, in which each document with an index in `removed` is dead.
struct Fixture {
    documents: Vec<(Slot, Bytes)>,
    pages: Vec<PageInput>,
}

impl Fixture {
    fn new(fields: &[SearchFields], page_length: usize, removed: &[usize]) -> Self {
        let documents = Vec::from_iter(fields.iter().zip(0..).map(|(fields, ordinal)| {
            let data = encode_document(&format!("{ordinal:05}"), fields).unwrap().0.data;
            (Slot { version: 1, ordinal }, data)
        }));
        let key = GroupKey::new("t", "n", "g");
        let group = Arc::new(GroupScope {
            index: 0,
            key,
            record_with_deletions: None,
            write_time_ranges: Vec::new(),
        });
        let pages = documents.chunks(page_length).map(|chunk| {
            let removed = removed.iter().map(|index| documents[*index].0).collect();
            PageInput::new(
                group.clone(),
                PageBuilder::new(chunk, PageFormat::V5).unwrap().build(),
                removed,
            )
        });
        Self { pages: pages.collect(), documents }
    }

    /// Returns the index and the score of each hit, and the number of rescored documents.
    fn search(&self, request: SearchRequest) -> (Vec<(usize, f64)>, usize) {
        let request = SearchRequest { namespace: "n".into(), ..request };
        let query = Arc::new(Query::compile(&request).unwrap());
        let mut statistics = query.create_statistics();
        count_terms(&query, &mut self.pages.iter(), &mut statistics).unwrap();
        let (mut scan, mut rescored_count) = (Scan::new(query.clone(), &statistics), 0);
        self.pages.chunks(3).for_each(|pages| scan.add_pages(&mut pages.iter()).unwrap());
        let mut rescore_candidates = |scan: &mut Scan| {
            while let Some(keys) = Some(scan.take_candidates()).filter(|keys| !keys.is_empty()) {
                rescored_count += keys.len();
                for key in keys {
                    let data = &self.documents[key.slot.ordinal as usize].1;
                    scan.rescore(key, data).unwrap();
                }
            }
        };
        if scan.begin_second_pass() {
            let mut pages = Vec::from_iter(self.pages.iter().map(|page| {
                PageInput::new(page.group.clone(), page.data.clone(), page.removed.clone())
            }));
            while !pages.is_empty() {
                scan.rescan_pages(&mut pages).unwrap();
                assert!(scan.get_candidate_count() < 3000 + 5 * query.get_depth());
                rescore_candidates(&mut scan);
            }
        }
        assert!(scan.get_candidate_count() < 3000 + 5 * query.get_depth());
        rescore_candidates(&mut scan);
        let hits = query.select_hits(scan.into_rankings()).into_iter();
        let hits = hits.map(|hit| (hit.item.slot.ordinal as usize, hit.score.unwrap_or_default()));
        (hits.collect(), rescored_count)
    }
}

fn create_fields(vectors: impl IntoIterator<Item = Vec<f32>>, text: &str) -> SearchFields {
    let embeddings = vectors.into_iter().map(|values| Embedding { values }).collect();
    SearchFields { embeddings, text: text.into(), ..Default::default() }
}

fn compute_reference_score(metric: Metric, left: &[f32], right: &[f32]) -> f64 {
    let sum = |combine: fn(f64, f64) -> f64| -> f64 {
        left.iter().zip(right).map(|(a, b)| combine((*a).into(), (*b).into())).sum()
    };
    let norms = (sum(|a, _| a * a) * sum(|_, b| b * b)).sqrt();
    match metric {
        Metric::Cosine => sum(|a, b| a * b) / norms.max(f64::MIN_POSITIVE),
        Metric::Dot => sum(|a, b| a * b),
        Metric::L2 => -sum(|a, b| (a - b) * (a - b)).sqrt(),
    }
}

#[test]
fn exact_search_has_the_scores_of_a_brute_force_scan() {
    let mut random = SmallRng::seed_from_u64(1);
    for dimension_count in [1, 2, 3, 17, 96] {
        for (scale, spread) in [(1.0, 1.0), (1.0, 1e-3), (1e37, 1.0), (1e-40, 1.0), (0.0, 1.0)] {
            let mut draw_vector = |scale: f32| {
                let values = (0..dimension_count).map(|_| random.random_range(-1.0..1.0));
                Vec::from_iter(values.map(|value: f32| (0.3 + value * spread) * scale))
            };
            let fields = Vec::from_iter((0..300).map(|index| {
                let scale = if index % 7 == 0 { 1.0 } else { scale };
                create_fields((0..index % 4).map(|_| draw_vector(scale)), "")
            }));
            let removed = Vec::from_iter((0..300).step_by(5));
            let fixture = Fixture::new(&fields, 70, &removed);
            for metric in [Metric::Cosine, Metric::Dot, Metric::L2] {
                let vector = draw_vector(scale);
                let score = |index: usize| {
                    let embeddings = fields[index].embeddings.iter();
                    let scores =
                        embeddings.map(|e| compute_reference_score(metric, &vector, &e.values));
                    scores.reduce(f64::max).filter(|_| !removed.contains(&index))
                };
                let mut expected = Vec::from_iter((0..300).filter_map(score));
                expected.sort_by(|a, b| b.total_cmp(a));
                let (vector, metric) = (vector.clone(), metric.into());
                let (hits, _) =
                    fixture.search(SearchRequest { vector, metric, ..Default::default() });
                assert_eq!(hits.len(), 10);
                for ((index, actual), expected) in hits.into_iter().zip(expected) {
                    let is_close = |value: f64| (value - expected).abs() <= 1e-12 * expected.abs();
                    assert!(
                        is_close(actual) && score(index).is_some_and(is_close),
                        "{actual} is not {expected} for {:?}",
                        (dimension_count, scale, spread, metric)
                    );
                }
            }
        }
    }
}

#[test]
fn overlapping_bounds_keep_few_candidates_and_give_exact_hits() {
    // The first half is far from the query. In the second, the bounds of all scores overlap.
    let compute_value = |index: usize| 16_000_000.0 + (index * 7919 % 100) as f32;
    let fields = Vec::from_iter((0..20_000).map(|index| match index < 10_000 {
        true => create_fields([vec![1.0, 1.0]], ""),
        false => create_fields([16e6, compute_value(index)].map(|value| vec![value, 1.0]), ""),
    }));
    let removed = Vec::from_iter((0..20_000).step_by(7));
    let fixture = Fixture::new(&fields, 4000, &removed);
    let live_indexes = (10_000..20_000).filter(|index| index % 7 != 0);
    let mut expected = Vec::from_iter(live_indexes.map(|i| (i, f64::from(compute_value(i)))));
    expected.sort_by(|left, right| right.1.total_cmp(&left.1));
    for (limit, approximate) in [(10, false), (10, true), (300, false), (5000, false)] {
        let (vector, metric) = (vec![1.0, 0.0], Metric::Dot.into());
        let request = SearchRequest { vector, metric, limit, approximate, ..Default::default() };
        let (hits, rescored_count) = fixture.search(request);
        assert_eq!(hits, expected[..limit as usize], "limit={limit}, approximate={approximate}");
        assert!(rescored_count <= expected.len(), "rescored_count={rescored_count}");
    }
}

#[test]
fn approximate_search_finds_nearly_all_hits_and_both_rescore_few_vectors() {
    let mut random = SmallRng::seed_from_u64(2);
    let mut draw_near = |center: &[f32]| {
        Vec::from_iter(center.iter().map(|value| value + random.random_range(-1.0..1.0)))
    };
    let centers = Vec::from_iter((0..40).map(|_| draw_near(&[0.5; 384])));
    let fields = (0..2000).map(|index| create_fields([draw_near(&centers[index % 40])], ""));
    let (fixture, mut found_count) = (Fixture::new(&Vec::from_iter(fields), 700, &[]), 0);
    for center in &centers {
        let request = SearchRequest { vector: draw_near(center), ..Default::default() };
        let (expected, rescored_count) = fixture.search(request.clone());
        assert!(rescored_count <= 50, "rescored_count={rescored_count}");
        let (hits, _) = fixture.search(SearchRequest { approximate: true, ..request });
        found_count += hits.iter().filter(|hit| expected.contains(hit)).count();
    }
    assert!(found_count >= 390, "found {found_count} of 400");
}

#[test]
fn approximate_search_fills_its_limit_with_distinct_selected_documents() {
    let mut random = SmallRng::seed_from_u64(3);
    for (dimension_count, scale) in [(1, 1.0), (3, 1.0), (40, 1.0), (40, 0.0), (40, 1e37)] {
        let mut draw_vector =
            || Vec::from_iter((0..dimension_count).map(|_| random.random_range(-1.0..1.0) * scale));
        let fields = (0..300).map(|index| create_fields(vec![draw_vector(); 1 + index % 4], ""));
        let removed = Vec::from_iter((0..300).step_by(5));
        let fixture = Fixture::new(&Vec::from_iter(fields), 40, &removed);
        for metric in [Metric::Cosine, Metric::Dot, Metric::L2] {
            for (prefix, expected_count) in [("", 10), ("001", 10), ("0012", 8)] {
                let (hits, _) = fixture.search(SearchRequest {
                    vector: draw_vector(),
                    metric: metric.into(),
                    name_prefix: prefix.into(),
                    approximate: true,
                    ..Default::default()
                });
                let indexes = hits.iter().map(|(index, _)| *index).filter(|index| {
                    format!("{index:05}").starts_with(prefix) && !removed.contains(index)
                });
                assert_eq!([hits.len(), BTreeSet::from_iter(indexes).len()], [expected_count; 2]);
            }
        }
    }
}

#[test]
fn approximate_search_of_sparse_vectors_fills_its_limit() {
    let mut random = SmallRng::seed_from_u64(4);
    let mut draw_vector = || {
        let mut vector = vec![0.0; 50];
        for _ in 0..random.random_range(1..4) {
            vector[random.random_range(0..50)] = random.random_range(-1.0..1.0);
        }
        vector
    };
    let fields = Vec::from_iter((0..3000).map(|_| create_fields([draw_vector()], "")));
    let fixture = Fixture::new(&fields, 700, &[]);
    for _ in 0..400 {
        let vector = draw_vector();
        let request = SearchRequest { vector, limit: 4, approximate: true, ..Default::default() };
        assert_eq!(fixture.search(request).0.len(), 4);
    }
}

#[test]
fn text_and_hybrid_scores_ignore_pages_and_removed_documents() {
    let texts = ["Lisbon in May", "lisbon, LISBON", "Porto in June and July", "", "May Lisbon"];
    let fields = texts.iter().zip(0u8..).map(|(t, y)| create_fields([vec![1.0, y.into()]], t));
    let fields = Vec::from_iter(fields);
    // Three texts have 10 tokens; two of them have "lisbon", and one has "may".
    let weigh = |frequency: f64, length: f64| {
        frequency * 2.2 / (frequency + 1.2 * (0.25 + 0.75 * length * 0.3))
    };
    let (lisbon, may) = ((1.0f64 + 1.5 / 2.5).ln(), (1.0f64 + 2.5 / 1.5).ln());
    let fuse = |ranks: &[f64]| ranks.iter().map(|rank| 1.0 / (60.0 + rank)).sum::<f64>();
    let cases = [
        (vec![], vec![(0, (lisbon + may) * weigh(1.0, 3.0)), (1, lisbon * weigh(2.0, 2.0))]),
        (
            vec![0.0, 1.0],
            vec![
                (0, fuse(&[1.0, 4.0])),
                (1, fuse(&[2.0, 3.0])),
                (3, fuse(&[1.0])),
                (2, fuse(&[2.0])),
            ],
        ),
    ];
    for (vector, expected) in cases {
        for page_length in [1, 2, 5] {
            let (vector, text) = (vector.clone(), Some("may lisbon?".into()));
            let request = SearchRequest { vector, text, ..Default::default() };
            let (hits, _) = Fixture::new(&fields, page_length, &[4]).search(request);
            let round = |hits: &[(usize, f64)]| {
                Vec::from_iter(hits.iter().map(|(index, score)| (*index, *score as f32)))
            };
            assert_eq!(round(&hits), round(&expected), "page_length={page_length}");
        }
    }
}

#[test]
fn text_search_finds_exactly_the_words_of_a_text() {
    let cases = [
        ("Acme™ blender", "acme", true),
        ("Lisbon¹ is sunny", "lisbon", true),
        ("CO₂", "co2", true),
        ("Bela\u{200E} wrote", "bela", true),
        ("\u{2068}Bela\u{2069} wrote", "bela", true),
        ("Donau\u{AD}dampfer", "donaudampfer", true),
        ("Lisbon\u{200B}Porto", "porto", true),
        ("葛\u{E0100}", "葛", true),
        ("Bela‘s trip", "bela", true),
        ("Lisbon·Porto", "porto", true),
        ("10،20", "20", true),
        ("Işık", "ışık", true),
        ("KIRMIZI İZMİR", "kırmızı", true),
        ("Łódź", "lodz", true),
        ("مُحَمَّد", "محمد", true),
        ("שָׁלוֹם", "שלום", true),
        ("แมว", "หมา", false),
        ("ฉันรักหมามาก", "หมา", true),
        ("อาหารดีมาก", "ดี", true),
        ("さくら", "くるま", false),
        ("あのくるまです", "くるま", true),
        ("काम", "कम", false),
        // SEARCH-50.
        ("리스본에서 휴가를 보냈다", "리스본", true),
        ("리스본에서 휴가를 보냈다", "휴가는", true),
        ("고양이는 세 살이다", "고양이", true),
        ("여권 만료일", "여권이", true),
        ("학교에서부터는", "학교가", true),
        ("여행했습니다", "여행", true),
        ("집에서는", "집", true),
        ("코드는 Python으로 작성한다", "python", true),
        ("I write Python", "python으로", true),
        ("2024년에", "2024", true),
        ("pythonic python3", "python", false),
        ("집중", "집", false),
        ("고양시", "고양이", false),
        ("사는", "사과", false),
    ];
    let is_wrong = |(text, query, is_hit): &(&str, &str, bool)| {
        let request = SearchRequest { text: Some((*query).into()), ..Default::default() };
        Fixture::new(&[create_fields([], text)], 1, &[]).search(request).0.is_empty() == *is_hit
    };
    assert_eq!(Vec::from_iter(cases.into_iter().filter(is_wrong)), []);
}

#[test]
fn forms_of_one_word_count_as_one_term() {
    let search = |texts: [&str; 3], query: &str| {
        let fixture = Fixture::new(&texts.map(|text| create_fields([], text)), 2, &[]);
        fixture.search(SearchRequest { text: Some(query.into()), ..Default::default() }).0
    };
    let expected = search(["trip trip", "trip home", "home"], "trip");
    assert_eq!(search(["여행은 여행을", "여행 집", "집"], "여행이"), expected);
}

/// SEARCH-49.
#[test]
fn pages_of_a_hybrid_search_follow_one_order() {
    let mut random = SmallRng::seed_from_u64(5);
    let fields = Vec::from_iter((0..500).map(|_| {
        let text = ["trip ", "note "].map(|word| word.repeat(random.random_range(0..9))).concat();
        create_fields([Vec::from_iter((0..4).map(|_| random.random_range(-1.0..1.0)))], &text)
    }));
    let fixture = Fixture::new(&fields, 128, &[]);
    let search = |offset, limit| {
        let (vector, text) = (vec![1.0; 4], Some("trip".into()));
        fixture.search(SearchRequest { vector, text, offset, limit, ..Default::default() }).0
    };
    let expected = search(0, 1000);
    assert_eq!(BTreeSet::from_iter(expected.iter().map(|hit| hit.0)).len(), fields.len());
    for limit in [7, 50, 130] {
        let pages = (0..500).step_by(limit as usize).flat_map(|offset| search(offset, limit));
        assert_eq!(Vec::from_iter(pages), expected, "limit={limit}");
    }
}

#[test]
fn page_prefix_fits_its_limit() {
    let fields = vec![create_fields([vec![1.0; 100]], "text"); 50];
    let builder =
        PageBuilder::new(&Fixture::new(&fields, 50, &[]).documents, PageFormat::V5).unwrap();
    for (max_bytes, expected) in [(100, 0..=0), (4000, 17..=20), (1 << 20, 50..=50)] {
        let (data, row_count) = builder.build_prefix(max_bytes);
        assert!(data.len() <= max_bytes && expected.contains(&row_count), "{row_count} rows");
    }
}
