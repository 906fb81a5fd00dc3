//go:build !amd64

package keyed

func (k *nhKey) sum(value *nhValue, data []byte) { k.sumPortably(value, data) }
