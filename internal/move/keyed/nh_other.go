//go:build !amd64

package keyed

func (k *nhKey) sum(value *nhValue, data []byte) { k.sumPortably(value, data) }

func (k *nhKey) copyAndSum(value *nhValue, into, data []byte) {
	k.sumPortably(value, into[:copy(into, data)])
}
