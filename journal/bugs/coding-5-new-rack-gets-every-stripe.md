# The first node of a new rack owned a fragment of every block

- **Found by** an independent model that tested erasure coding.
- **Symptom:** a 25th node in a fifth rack filled while the others were at 41%. Repair, conversion and drains then never finished.
- **Cause:** candidates are chosen in rounds of one node per domain, so each of up to 11 domains is in every stripe, whatever its weight.
- **Fix:** the control leader marks the nodes of small domains, if that lowers the highest estimated load by a sixth and the other domains give the accepted
  tolerance. A marked node joins only its weight's share of the stripes. The mark is part of the weight history, so old holders stay known and older offers become stale.
- **Rejected:** selecting all stripes by score with a cap per domain. That is simpler, but moves fragments in every cluster at the upgrade.
  A random share of the groups would multiply with the node's own chance among more than 11 domains; the share with its best draws does not.
- **Wrong guess:** the first version took the highest draws, which are the worst scores, and gave the node 1.36 times its share.
- **Cost:** format 8. A cluster with such a domain rebalances once. Clients of 0.6.0 read the moved stripes through a storage node. A small domain that the
  tolerance needs still fills first.
- **Tests:** `TestNodesOfSmallDomainTakeTheirShareOfFragments`, `TestDomainIsNotLimitedWithoutGainConsentOrFormat`, `TestLimitedNodeCompletesStripesThatNeedIt`.

## The smallest of four domains

No placement can relieve it much. A stripe has 11 fragments and at most three in a domain, so three large domains leave at least two for the fourth. Over all
placement groups, beside three domains of eight equal nodes, it gets:

| Fourth domain | Fragments per stripe |
| --- | --- |
| Eight nodes | 2.74 |
| Four nodes | 2.28 |
| Two nodes | 2.00 |
| Eight nodes of half the capacity | 2.38 |
| Eight nodes of a quarter of the capacity | 2.12 |

A domain below two thirds of the others' size therefore fills first in any layout that survives the loss of a domain. The best layout would gain at most 16% in
these cases, and would move fragments in existing clusters. It was not built.
