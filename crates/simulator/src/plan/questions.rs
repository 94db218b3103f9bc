//! Attribute orders for given questions.
//!
//! A question is a set of attributes. Every further attribute above them only splits their rows, so an
//! order is optimal for a question if it starts with exactly that set. One order is therefore optimal
//! for a chain of questions, each of which contains the one before.

/// An order, and the questions that it is optimal for.
#[derive(Debug, PartialEq, Eq)]
pub struct Proposal {
    /// Attribute indexes, outermost first.
    pub order: Vec<usize>,
    /// Question indexes.
    pub questions: Vec<usize>,
}

/// Returns orders among which each question has an optimal one. A question lists distinct attribute
/// indexes. The choice of chains is greedy, so fewer orders can exist.
pub fn propose_orders(questions: &[Vec<usize>]) -> Vec<Proposal> {
    let mut sorted_questions = Vec::from_iter(questions.iter().enumerate());
    sorted_questions.sort_by_key(|(_, attributes)| attributes.len());
    let mut proposals = Vec::<Proposal>::new();
    for (index, attributes) in sorted_questions {
        let extensible = (proposals.iter_mut()).filter(|proposal| {
            proposal
                .order
                .iter()
                .all(|attribute| attributes.contains(attribute))
        });
        match extensible.max_by_key(|proposal| proposal.order.len()) {
            Some(proposal) => {
                let mut added = attributes.clone();
                added.retain(|attribute| !proposal.order.contains(attribute));
                proposal.order.extend(added);
                proposal.questions.push(index);
            }
            None => proposals.push(Proposal {
                order: attributes.clone(),
                questions: vec![index],
            }),
        }
    }
    proposals
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nested_questions_share_an_order() {
        let proposals = propose_orders(&[vec![0, 1, 2], vec![3, 2], vec![2, 0], vec![0, 2]]);
        let expected = [(vec![3, 2], vec![1]), (vec![2, 0, 1], vec![2, 3, 0])];
        assert_eq!(
            proposals,
            expected.map(|(order, questions)| Proposal { order, questions })
        );
    }
}
