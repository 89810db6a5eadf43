//! Divides items into batches of a bounded size.

/// Splits `items` into runs of at most `limit_bytes`, or of one item.
pub fn split_by_size<T>(
    items: Vec<T>,
    limit_bytes: u64,
    get_size: impl Fn(&T) -> u32,
) -> Vec<Vec<T>> {
    let (mut runs, mut run_bytes) = (Vec::<Vec<T>>::new(), 0);
    for item in items {
        let size = u64::from(get_size(&item));
        run_bytes += size;
        match runs.last_mut() {
            Some(run) if run_bytes <= limit_bytes => run.push(item),
            _ => {
                run_bytes = size;
                runs.push(vec![item]);
            }
        }
    }
    runs
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn split_by_size_keeps_order_and_limit() {
        let runs = split_by_size(vec![4, 6, 1, 20, 10, 3], 10, |size| *size);
        assert_eq!(runs, [vec![4, 6], vec![1], vec![20], vec![10], vec![3]]);
    }
}
